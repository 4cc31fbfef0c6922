"""A dataset's missing vector changes from [-1, -2] to [-1, -1] after an unselected withdrawal.

API5, and docs/python.md: "Other withdrawals change nothing". The record loses the key that only
the withdrawn sample had. In the control, a remaining sample has it too.
"""

from common import define_key, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    records = [f"chr1 100 . A C . . . GT:AD 0/1:3,4 0/0:. 0/1:{'5,6' if is_control else '.'}"]
    keys = [define_key("FORMAT", "AD", "R", "Integer")]
    path = write_vcf(directory / "a.vcf", ["withdrawn", "kept", "other"], records, keys)
    cluster.ingest_batch("a", path)
    dataset = fidelis.connect(cluster.config_path).open_dataset(samples=["kept"])
    values = [dataset["call_AD"].values.tolist()]
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "withdrawn")
    values.append(dataset["call_AD"].values.tolist())
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    values.append(dataset["call_AD"].values.tolist())
    return values != values[:1] * 3, f"call_AD at the opening, withdrawal and erasure: {values}"


run_reproducer(check_promise)
