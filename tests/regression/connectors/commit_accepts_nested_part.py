"""`ingest --commit` accepts a part inside another's POS range, between two of its site groups.

In the control that part is one record further, and so inside a site group.
"""

import random

from common import TriggerError, run_reproducer, write_vcf

# With --extent-size 1K, the first site group ends here.
GROUP_SITE_COUNT = 4096


def check_promise(cluster, directory, is_control):
    generator = random.Random(1)
    names = ["a", "b", "c", "d"]

    def write_part(name, positions):
        records = [
            f"chr1 {position} . A G . . . GT "
            + " ".join(generator.choices(["0/0", "0/1", "1/1"], k=len(names)))
            for position in positions
        ]
        return write_vcf(directory / name, names, records)

    nested_position = 10 * (GROUP_SITE_COUNT + is_control) + 5
    paths = [write_part("1.vcf", range(10, 10**6, 10)), write_part("2.vcf", [nested_position])]
    if "overlap" not in cluster.run_command("ingest", "--batch=a", *paths, check=False).stderr:
        raise TriggerError("one ingest of both files was not refused for their overlap")
    for path in paths:
        cluster.ingest_batch("a", f"--part={path.stem}/2", "--extent-size=1K", "--threads=2", path)
    result = cluster.run_command("ingest", "--batch=a", "--commit", check=False)
    return result.returncode == 0, f"exit code {result.returncode}: {result.stderr.strip()}"


run_reproducer(check_promise)
