"""A dataset that is opened after `withdraw` has returned fails once the erasure shortens a span.

API4, WDR2. The control opens the dataset after the erasure.
"""

from common import define_key, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    keys = [define_key("FORMAT", "LEN", 1, "Integer")]
    records = [
        "chr1 100 . A <*> . . . GT:LEN 0/0:1000 0/0:20",
        "chr1 500 . A C,<*> . . . GT ./. 0/1",
    ]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["withdrawn", "kept"], records, keys))
    # The pause stands for erasure_delay_seconds and the duration of a large erasure.
    if not is_control:
        cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "withdrawn")
    if is_control:
        cluster.wait_for_chunks()
    dataset = fidelis.connect(cluster.config_path).open_dataset("chr1:400-700", fields=["GT"])
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    try:
        return False, f"call_genotype={dataset['call_genotype'].values.tolist()}"
    except fidelis.ConflictError as error:
        return True, f"without a withdrawal since it was opened, the dataset raises {error!r}"


run_reproducer(check_promise)
