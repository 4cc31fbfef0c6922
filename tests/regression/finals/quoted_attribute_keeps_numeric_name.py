"""WDR7: a short numeric name remains after a quoted or parenthesized attribute for an individual.

Another batch's header names the withdrawn sample 4711 in JSON, in a Python repr and in parentheses.
The control has `sample="4711"`. With --nested it is in a JSON list, in escaped JSON, and before a
colon.
"""

import sys

from regression.interfaces.common import run_reproducer, write_vcf

HEADER_LINES = [
    '##inputs={"sample": "4711"}',
    "##arguments=Namespace(threads=2, sample='4711')",
    "##note=contaminated (sample:4711)",
    "##input=4711(1).bam",
]
if "--nested" in sys.argv:
    sys.argv.remove("--nested")
    HEADER_LINES = [
        '##inputs={"samples": ["4711"]}',
        r'##escaped="{\"sample\": \"4711\"}"',
        "##note=sample 4711: contaminated",
    ]


def check_promise(cluster, directory, is_control):
    lines = ['##arguments=threads=2, sample="4711"'] if is_control else HEADER_LINES
    other_path = write_vcf(directory / "other.vcf", ["5000"], ["chr1 5 . A C . . . GT 0/1"], lines)
    own_path = write_vcf(directory / "own.vcf", ["4711", "4712"], ["chr1 5 . A C . . . GT 0/1 0/0"])
    cluster.ingest_batch("own", own_path)
    cluster.ingest_batch("other", other_path)
    cluster.run_command("withdraw", "--yes", "4711")
    header_lines = cluster.run_command("view", "-h").stdout.splitlines()
    naming_lines = [line for line in header_lines if "4711" in line]
    return bool(naming_lines), f"{naming_lines=}"


run_reproducer(check_promise)
