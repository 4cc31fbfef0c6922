"""WDR9: a scan of a freeze gives the same bytes after later batches.

The `-S` table has each sample and its father, who is in a later batch.
With --control, the later batch has another sample.
"""

from common import IS_CONTROL, get_last_line, run_reproducer

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    (directory / "samples.tsv").write_text("child\tfather\n")
    arguments = ("view", "--freeze=release", "-S", directory / "samples.tsv")
    later_path = write_small_vcf(directory / "later.vcf", ["other" if IS_CONTROL else "father"])
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", write_small_vcf(directory / "first.vcf", ["child"]))
        cluster.run_command("freeze", "create", "release")
        expected = cluster.run_command(*arguments).stdout
        cluster.ingest_batch("later", later_path)
        result = cluster.run_command(*arguments, check=False)
    return [] if result.stdout == expected else [get_last_line(result.stderr)]


run_reproducer(check_promise)
