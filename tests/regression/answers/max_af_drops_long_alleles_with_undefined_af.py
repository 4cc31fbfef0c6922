"""ANS12, ANS14: `--max-af` silently drops a rare structural variant whose AF is undefined.

docs/matrix.md: "The query fails at the first row whose AF is undefined". A deletion with one
carrier among 1,000 samples is instead judged by the 10 samples of its own batch, because another
batch has a structural record that starts over 200 bases inside it. A REF of over 200 bases needs no
such record. The control has short alleles.
"""

from common import make_sample_names, run_reproducer


def find_violations(store, is_control):
    end = 1100 if is_control else 6000
    reference = "A" + "CG" * (20 if is_control else 150) + "T"
    calls = "GT 0/1" + " 0/0" * 9
    store.ingest_records(
        "small",
        make_sample_names("A", 10),
        [
            f"chr1 1000 . A <DEL> . PASS END={end} {calls}",
            f"chr1 9000 . {reference} A . PASS . {calls}",
        ],
        "--unlisted=reference",
    )
    store.ingest_records(
        "large",
        make_sample_names("B", 990),
        ["chr1 3000 . A <DEL> . PASS END=3100 GT 0/1" + " 0/0" * 989],
        "--unlisted=reference",
    )
    violations = []
    for command in (["count"], ["calls"], ["view", "--split-alleles"]):
        result = store.run_query(*command, "-H", "--max-af", 0.01)
        if result.returncode == 1 and "--max-af" in result.stderr:
            continue
        result.check_returncode()
        positions = {line.split("\t")[1] for line in result.stdout.splitlines()}
        if dropped := sorted({"1000", "9000"} - positions):
            violations.append(
                f"{command[0]} --max-af 0.01 exits with 0 and stderr={result.stderr!r} "
                f"without the singletons at POS={dropped}"
            )
    return violations


run_reproducer(find_violations)
