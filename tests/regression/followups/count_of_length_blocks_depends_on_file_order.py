"""ANS17, ING8, ING12: `count` equals `view --split-alleles`, for any order of a batch's files.

FORMAT/LEN blocks reach from one file into the next, which is given first, as a glob gives shard10
before shard9. With --parts each file is a part. With --interleaved the files ascend, but each has
two contigs. With --control the files ascend and have one contig.
"""

import sys

from common import IS_CONTROL, run_reproducer

from harness import Cluster
from harness.literal_batches import COMMON_KEYS, write_literal_batch

KEYS = [*COMMON_KEYS, "FORMAT LEN 1 Integer"]
IS_INTERLEAVED = "--interleaved" in sys.argv and not IS_CONTROL
FIRST_RECORDS = ["10 A <*> . . GT:LEN . 0/0:500 0/0:500 . ."]
FIRST_RECORDS += ["chr2:10 A <*> . . GT:LEN . . . . 0/0:500"] * IS_INTERLEAVED
FIRST_RECORDS += ["chr2:20 A G . . GT 0/1 . . . ."] * IS_INTERLEAVED
SECOND_RECORDS = ["110 A <*> . . GT:LEN . . . 0/0:50 .", "120 A G . . GT 0/1 . . . ."]


def check_promise(directory):
    paths = [
        write_literal_batch(directory / f"shard{index}.vcf", list("ABCDE"), records, KEYS)
        for index, records in ((9, FIRST_RECORDS), (10, SECOND_RECORDS))
    ]
    if not IS_CONTROL and not IS_INTERLEAVED:
        paths.sort()
    with Cluster(directory / "cluster") as cluster:
        if "--parts" in sys.argv:
            for number, path in enumerate(paths, 1):
                cluster.ingest_batch("week", "--threads=2", f"--part={number}/2", path)
            cluster.ingest_batch("week", "--commit")
        else:
            cluster.ingest_batch("week", "--threads=2", *paths)
        view = cluster.run_command("view", "-H", "--split-alleles").stdout.split("\t")[7]
        count = cluster.run_command("count", "-H", check=False)
    if count.returncode != 0:
        return [f"count has exit_code={count.returncode} {count.stderr}"]
    actual = "AC={};AN={};AF={};".format(*count.stdout.split("\t")[4:7])
    is_correct = actual == "AC=1;AN=8;AF=0.125;" and view.startswith(actual)
    return [] if is_correct else [f"chr1:120 has {actual} in count, and {view} in view"]


run_reproducer(check_promise)
