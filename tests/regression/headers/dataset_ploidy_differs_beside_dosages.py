"""API4 (D4): where a batch has DS without GT, a dataset's missing calls have another ploidy.

read() makes that row diploid. The chunks of call_genotype do not read DS, and make it haploid. The
control's other sample is diploid.
"""

from common import run_reproducer

import fidelis
from harness import Cluster
from harness.literal_batches import write_literal_batch

KEYS = ["FORMAT GT 1 String", "FORMAT DS A Float"]


def reproduce(directory, arguments):
    with (
        Cluster(directory / "cluster") as cluster,
        fidelis.connect(cluster.config_path, thread_count=2) as client,
    ):
        for name, cell in [("a", "DS 1"), ("b", "GT 0/1" if arguments.control else "GT 1")]:
            path = write_literal_batch(directory / "in.vcf", [name], [f"10 A G . . {cell}"], KEYS)
            client.ingest(name, path, unlisted="missing")
        expected = client.read()["call_genotype"].tolist()
        actual = client.open_dataset()["call_genotype"].values.tolist()
    return actual != expected, f"call_genotype={actual} {expected=}"


run_reproducer(reproduce, __doc__)
