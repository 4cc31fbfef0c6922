"""WDR2, P5: `count` of other samples fails with "frame too large" while an erasure is pending.

docs/count.md: "So `count` succeeds whenever a scan does." 520 blocks overlap each of 17,000
alleles, so one task exceeds the message limit of 64 MiB. Normally the client then decodes the
pages, but a tile that holds a withdrawn sample is read only by tasks. Maintenance is paused to keep
the erasure pending. The control withdraws nobody.
"""

from common import ingest_block_cohort, run_reproducer


def find_violations(store, is_control):
    ingest_block_cohort(store, has_staggered_blocks=True)
    store.cluster.run_command("admin", "pause-maintenance")
    if not is_control:
        store.cluster.run_command("withdraw", "G1", "--yes")
    row_count = len(store.read_rows("view", "--split-alleles", "-s", "G0,V0", "--threads", 2))
    result = store.run_query("count", "-H", "-s", "G0,V0")
    if result.returncode == 0 and len(result.stdout.splitlines()) == row_count:
        return []
    error_text = " ".join(result.stderr.split())[:220]
    return [
        f"view returns {row_count} rows, but count exits with {result.returncode}: {error_text}"
    ]


run_reproducer(find_violations)
