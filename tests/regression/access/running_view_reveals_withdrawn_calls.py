"""WDR3, WDR6: a running `view` reveals a withdrawn sample in the rows after the withdrawal.

docs/withdrawal.md, for a query that began before: "Their later cells are missing, and later rows
have the recomputed AC, AN and AF". The other INFO keys "are hidden at once".

Each `view` is blocked on its output while `withdraw` returns, and then runs before the erasure.
Cases:
  stale_counts  Rows in which the sample is ./. keep the stored AC and AN, which give its genotype.
  hidden_keys   Those rows keep INFO/AC_Hom, which gives it too.
  assumed       With --unlisted reference, the sample keeps a call in its ploidy, and counts in AN.
With --control, the queries start after the withdrawal.
"""

import subprocess

from common import GENOTYPE_DEFINITION, require_condition, run_reproducer, start_cluster, write_vcf

SITE_COUNT = 300_000
HEADER = [
    "##contig=<ID=chrX,length=156040895>",
    GENOTYPE_DEFINITION,
    '##INFO=<ID=AC,Number=A,Type=Integer,Description="Allele count">',
    '##INFO=<ID=AN,Number=1,Type=Integer,Description="Allele number">',
    '##INFO=<ID=AC_Hom,Number=A,Type=Integer,Description="Allele count in homozygous calls">',
]
POSITIONS = range(3_000_000, 3_000_000 + 4 * SITE_COUNT, 4)


def check_promise(directory, is_control):
    first = [f"chrX {pos} . A C . . AC=4;AN=5;AC_Hom=2 GT 1/1 1 0/1" for pos in POSITIONS]
    second = [f"chrX {pos + 2} . A C . . . GT 0/1" for pos in POSITIONS]
    # On a real cluster the erasure takes much longer than these queries.
    options = {"maintenance.erasure_delay_seconds": 600}
    with start_cluster(directory / "cluster", coordinator_options=options) as cluster:
        for name, samples, records in (
            ("first", ["A1", "A2", "A3"], first),
            ("second", ["B1"], second),
        ):
            path = write_vcf(directory / "input.vcf", HEADER, samples, records)
            cluster.ingest_batch(name, "--unlisted=reference", path, wait=True)
        if is_control:
            cluster.run_command("withdraw", "--yes", "A1", "A2")
        view = ("view", "-H", "--memory-limit=128KiB", "--threads=2")
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        with (
            cluster.start_command(*view, "-s", "^B1", **pipes) as one_batch,
            cluster.start_command(*view, **pipes) as two_batches,
        ):
            for process in (one_batch, two_batches):
                require_condition(process.stdout.readline(), "a query has no row")
            cluster.run_command("withdraw", "--yes", "A1", "A2")
            last_rows = []
            for process in (one_batch, two_batches):
                last_rows.append(process.stdout.read().split("\n")[-2].split("\t"))
                message = process.stderr.read()
                print(f"exit_code={process.wait()} last_row={' '.join(last_rows[-1])} {message=}")
                require_condition(not is_control or process.returncode == 0, "a query failed")
                require_condition(
                    is_control or "withdrawn" in message, "no read followed the withdrawal"
                )
    violations = []
    info, cells = last_rows[0][7].split(";"), last_rows[0][9:]
    # A query that fails on the withdrawal may end with a row from before it.
    is_later_row = one_batch.returncode == 0 or cells != ["1/1", "1", "0/1"]
    if is_later_row and not {"AC=1", "AN=2"} <= set(info):
        violations.append(f"case=stale_counts: {info=} beside {cells=}; expected AC=1 and AN=2")
    if is_later_row and "AC_Hom=2" in info:
        violations.append(f"case=hidden_keys: {info=} beside {cells=}")
    info, cells = last_rows[1][7], last_rows[1][9:]
    if two_batches.returncode == 0 and any("0" in cell for cell in cells[:-2]):
        violations.append(
            f"case=assumed: the withdrawn samples have cells={cells[:-2]} with {info=}"
        )
    return violations


run_reproducer(check_promise, "rows after the withdrawal describe only the remaining samples")
