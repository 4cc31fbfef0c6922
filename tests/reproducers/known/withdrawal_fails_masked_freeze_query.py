"""FRZ2, WDR1, guarantees.md "Only a query that is running during the withdrawal can fail because of
it" (C7, S61).

In one record only the first sample has a GQ. A freeze's `count --min-gq 20` of the other two
samples succeeds. After the first sample's withdrawal the same query fails, and with
`--absent-mask-field keep` its AC and AN change. --control: a sample without a GQ in that record is
withdrawn.
"""

from common import IS_CONTROL, log_step, run_reproducer
from known_helpers import write_records

GQ_LINE = '##FORMAT=<ID=GQ,Number=1,Type=Integer,Description="Quality">'
RECORDS = [
    "chr1 100 A G . GT:GQ 0/1:50 0/1:. 0/1:. 0/1:.",
    "chr1 200 A G . GT:GQ 0/1:50 0/1:50 0/1:50 0/1:50",
]


def check_promise(cluster, directory):
    path = write_records(directory / "a.vcf", ["A", "B", "C", "D"], RECORDS, [GQ_LINE])
    cluster.run_command("ingest", "--batch", "a", path)
    cluster.run_command("freeze", "create", "release")

    def run_queries():
        answers = []
        for options in [], ["--absent-mask-field", "keep"]:
            result = cluster.run_command(
                "count", "--freeze", "release", "-s", "B,C", "--min-gq", 20, *options, check=False
            )
            rows = [line.split("\t") for line in result.stdout.splitlines()]
            answers.append(
                [(row[1], row[rows[0].index("AC")], row[rows[0].index("AN")]) for row in rows[1:]]
            )
            if result.returncode != 0:
                log_step(result.stderr)
                answers[-1] = f"exit_code={result.returncode}"
        return answers

    expected_answers = run_queries()
    cluster.run_command("withdraw", "--yes", "D" if IS_CONTROL else "A")
    actual_answers = run_queries()
    return (
        actual_answers != expected_answers,
        f"(POS, AC, AN) by default and with keep: expected={expected_answers} "
        f"actual={actual_answers}",
    )


run_reproducer(check_promise)
