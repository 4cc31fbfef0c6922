"""The help text contradicts the manual.

These are the cases of journal/bugs/D15-documents-contradict-each-other.md that a script can check.
"""

from common import run_reproducer

# The command, a text that its help must not have, and the page that says otherwise.
CASES = [
    ("calls", "in output order", "docs/calls.md"),
    ("view", "a quarter of the RAM", "docs/memory.md"),
    ("ingest", "Default 256, or fewer", "docs/ingest.md"),
]


def check_promise(cluster, _):
    contradictions = [
        f'`{command} --help` says "{text}", unlike {page}'
        for command, text, page in CASES
        if text in cluster.run_command(command, "--help").stdout
    ]
    return bool(contradictions), "; ".join(contradictions)


run_reproducer(check_promise)
