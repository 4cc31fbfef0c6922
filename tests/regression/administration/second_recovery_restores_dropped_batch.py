"""WDR1, WDR10, OPS11: a recovery restores a batch that an earlier recovery had dropped.

`recover-catalog --allow-incomplete` drops a batch whose chunks are on nodes that are down. They
return, the batch is ingested again, one of its samples is withdrawn, and a freeze is created. A
later recovery, with every machine and without that option, must change no answer.
With --control, no node is down during the first recovery.
"""

import signal

from common import IS_CONTROL, require_condition, restart_without_etcd_data, run_reproducer

from harness import Cluster
from harness.deployment import end_servers
from harness.small_vcf import write_small_vcf

COMMANDS = ["samples", "samples --freeze release", "view -H -r chr1:100", "count -H -r chr1:100"]


def read_answers(cluster):
    results = {text: cluster.run_command(*text.split(), check=False) for text in COMMANDS}
    return {text: result.stdout.split() or result.stderr for text, result in results.items()}


def check_promise(directory):
    path = write_small_vcf(directory / "week.vcf", ["kept", "withdrawn"])
    with Cluster(directory / "cluster", 9) as cluster:
        # Without the second layout, the only stripe is on 5 machines.
        cluster.run_command("admin", "pause-maintenance")
        cluster.ingest_batch("week", "--threads=2", "--samples-per-tile=2", path)
        chunk_paths = cluster.directory.glob("machines/*/chunks/*/*.chunk")
        holders = sorted({chunk_path.parts[-4] for chunk_path in chunk_paths})
        require_condition(len(holders) <= 5, f"{holders=}")

        restart_without_etcd_data(cluster)
        if not IS_CONTROL:
            end_servers(cluster, holders, "node-*", signal.SIGKILL)
        result = cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
        print(f"first recovery: {result.stdout}{result.stderr}")
        cluster.start_cluster()
        result = cluster.run_command("admin", "recover-catalog")
        print(f"with every machine: {result.stdout}{result.stderr}")
        print(f"batches={cluster.run_command('batches').stdout!r}")

        cluster.ingest_batch("week", "--threads=2", "--samples-per-tile=2", path)
        cluster.run_command("withdraw", "--yes", "withdrawn")
        cluster.run_command("freeze", "create", "release")
        cluster.wait_for_chunks(60)
        expected = read_answers(cluster)
        require_condition(expected["samples"] == ["kept"], f"{expected=}")

        restart_without_etcd_data(cluster)
        result = cluster.run_command("admin", "recover-catalog")
        print(f"second recovery: {result.stdout}{result.stderr}")
        cluster.wait_for_chunks(60)
        return [
            f"`{text}` returns {answer}, expected {expected[text]}"
            for text, answer in read_answers(cluster).items()
            if answer != expected[text]
        ]


run_reproducer(check_promise)
