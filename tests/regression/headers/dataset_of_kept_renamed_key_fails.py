"""API4 (D4): a withdrawal fails the array of an INFO key that it keeps, if that array is renamed.

Its chunks read all INFO keys, the hidden ones included. The control's key needs no other name.
"""

from common import run_reproducer

import fidelis
from harness import Cluster
from harness.literal_batches import write_literal_batch


def reproduce(directory, arguments):
    key, name = ("size", "variant_size") if arguments.control else ("length", "variant_INFO_length")
    keys = [f"INFO {key} 1 Integer", "INFO DP 1 Integer", "FORMAT GT 1 String"]
    with (
        Cluster(directory / "cluster") as cluster,
        fidelis.connect(cluster.config_path, thread_count=2) as client,
    ):
        records = [f"10 A G . {key}=3;DP=9 GT 0/1 0/1"]
        client.ingest("week1", write_literal_batch(directory / "in.vcf", ["a", "b"], records, keys))
        dataset = client.open_dataset(samples="a")
        cluster.run_command("withdraw", "--yes", "b", "--keep-info", key)
        try:
            actual = dataset[name].values.tolist()
        except fidelis.ConflictError as error:
            return True, repr(error)
    return actual != [3], f"{name}={actual}"


run_reproducer(reproduce, __doc__)
