"""API4, API5, WDR2: only the withdrawal of a selected sample or batch ends a lazy dataset.

1. A dataset of named samples fails in every chunk after the withdrawal of a batch that has none of
   them, because it pins the names of all batches.
2. After the withdrawal of an unselected sample of its own batch, computing it raises
   InvalidArgumentError ("unknown INFO key"), neither succeeding nor raising ConflictError (API7).

The control withdraws nothing.
"""

from common import define_key, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    for name in ("a", "b"):
        records = ["chr1 100 . A G . . DP=5 GT 0/1 1/1"]
        keys = [define_key("INFO", "DP", 1, "Integer")]
        path = write_vcf(directory / f"{name}.vcf", [f"{name}1", f"{name}2"], records, keys)
        cluster.ingest_batch(name, path)
    client = fidelis.connect(cluster.config_path, thread_count=2)
    failures = []
    for arguments, allowed_errors in ((["--batch", "b"], ()), (["a2"], fidelis.ConflictError)):
        dataset = client.open_dataset(samples=["a1"])
        if not is_control:
            cluster.run_command("withdraw", *arguments, "--yes")
        try:
            assert dataset.compute()["call_genotype"].values.tolist() == [[[0, 1]]]
        except allowed_errors:
            pass
        except fidelis.FidelisError as error:
            failures.append(f"after `withdraw {' '.join(arguments)}`: {error!r}")
    return bool(failures), f"the dataset of sample a1: {'; '.join(failures) or 'no error'}"


if __name__ == "__main__":
    run_reproducer(check_promise)
