"""API4 (D4): with split_alleles, a dataset of LGT records cannot be computed, unlike read().

call_LGT has two dimensions, so its chunks are read without LAA. The control does not split alleles.
"""

from common import run_reproducer

import fidelis
from harness import Cluster
from harness.literal_batches import write_literal_batch

KEYS = ["FORMAT LGT 1 String", "FORMAT LAA . Integer"]


def reproduce(directory, arguments):
    with (
        Cluster(directory / "cluster") as cluster,
        fidelis.connect(cluster.config_path, thread_count=2) as client,
    ):
        records = ["10 A G,T . . LGT:LAA 1/2:1,2 0/1:2"]
        client.ingest("week1", write_literal_batch(directory / "in.vcf", ["a", "b"], records, KEYS))
        options = {"split_alleles": not arguments.control}
        expected = client.read(**options)["call_LGT"].tolist()
        try:
            actual = client.open_dataset(**options).compute()["call_LGT"].values.tolist()
        except fidelis.ConflictError as error:
            return True, repr(error)
    return actual != expected, f"call_LGT={actual} expected={expected}"


run_reproducer(reproduce, __doc__)
