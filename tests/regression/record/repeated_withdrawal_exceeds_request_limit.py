"""WDR1, MEM5: every sample of a batch that ingest accepts can be withdrawn.

docs/format/catalog.md limits a batch to 1,500,000 samples, "so that the withdrawal of all fits in
etcd's 10 MiB per request". One sample is withdrawn after 1,200,000 others, or with --control
together with them.
"""

from common import IS_CONTROL, get_last_line, run_reproducer

from harness import Cluster
from harness.literal_batches import write_literal_batch


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    cluster.run_command("admin", "pause-maintenance")
    names = [f"S{index}" for index in range(1_200_002)]
    records = ["100 A G . . GT" + " 0/1" * len(names)]
    cluster.ingest_batch("wide", write_literal_batch(directory / "wide.vcf", names, records))
    names_path = directory / "names.txt"
    names_path.write_text("\n".join(names[: -1 if IS_CONTROL else -2]) + "\n")
    cluster.run_command("withdraw", "--yes", "-S", names_path)
    result = cluster.run_command("withdraw", "--yes", names[-2], check=False)
    remaining_names = cluster.run_command("samples").stdout.split()
    return remaining_names != names[-1:], f"{remaining_names=}: {get_last_line(result.stderr)}"


run_reproducer(check_promise)
