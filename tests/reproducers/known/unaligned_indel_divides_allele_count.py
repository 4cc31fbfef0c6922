"""MAT19, ING12 (W90): a defined AF is that of the joint call, however the batches spell the
alleles.

The reference is ATTT at 100. One batch spells the insertion of a T as `100 A>AT`, and the other as
`103 T>TT`, which its alleles show not to be left-aligned. With `--unlisted reference` the ingest
refuses that. Undeclared, it is accepted without a warning, and a query with `--unlisted reference`
gives two rows with AF=0.25. --control: both batches have the left-aligned spelling.
"""

from common import IS_CONTROL, log_step, run_reproducer
from known_helpers import write_records


def check_promise(cluster, directory):
    records = {
        "A": "chr1 100 A AT . GT 0/1",
        "B": "chr1 100 A AT . GT 0/1" if IS_CONTROL else "chr1 103 T TT . GT 0/1",
    }
    for name, record in records.items():
        result = cluster.run_command(
            "ingest",
            "--batch",
            name,
            write_records(directory / f"{name}.vcf", [name], [record]),
            check=False,
        )
        log_step(result.stderr)
        if result.returncode != 0 or "align" in result.stderr:
            return False, "the ingest reports the indel"
    result = cluster.run_command("count", "--unlisted", "reference", check=False)
    if result.returncode != 0 or "align" in result.stderr:
        return False, "the query reports the indel"
    frequencies = [row["AF"] for row in cluster.count_alleles("--unlisted", "reference")]
    return "0.25" in frequencies, f"AF: expected=['0.5'] actual={frequencies}"


run_reproducer(check_promise)
