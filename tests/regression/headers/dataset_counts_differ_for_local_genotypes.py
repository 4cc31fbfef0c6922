"""API4 (D4): for one LGT batch, a dataset's AC and AF differ from those of read().

read() has no GT there, and returns only the INFO keys that a record has. A chunk asks for GT, and
so computes them for every record. The control's header defines GT too.
"""

import numpy as np
from common import run_reproducer

import fidelis
from harness import Cluster
from harness.literal_batches import write_literal_batch

KEYS = ["INFO AC A Integer", "INFO AF A Float", "FORMAT LGT 1 String", "FORMAT LA . Integer"]


def reproduce(directory, arguments):
    keys = [*KEYS, "FORMAT GT 1 String"] if arguments.control else KEYS
    with (
        Cluster(directory / "cluster") as cluster,
        fidelis.connect(cluster.config_path, thread_count=2) as client,
    ):
        records = ["10 A G . AC=2 LGT:LA 0/1:0,1 0/1:0,1"]
        client.ingest("week1", write_literal_batch(directory / "in.vcf", ["a", "b"], records, keys))
        expected = client.read(samples="a")["variant_AF"].tolist()
        actual = client.open_dataset(samples="a")["variant_AF"].values.tolist()
    return not np.array_equal(actual, expected, equal_nan=True), f"AF={actual} {expected=}"


run_reproducer(reproduce, __doc__)
