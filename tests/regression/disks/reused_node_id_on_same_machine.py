"""OPS5, WDR4, P5: adding a disk disturbs no data, and an erasure is complete only when no cell
remains.

The set-up directory is backed up. Then host s008 is added, and later a second disk of s001. After
the backup is restored, `cluster configure` adds a third disk to s001, and gives it the node ID of
the running second disk. Only the new node is started. With --other-host a new host gets the node ID
of s008 instead. With --control the set-up directory is current.
"""

import re
import shutil
import sys
import time

from common import (
    IS_CONTROL,
    Deployment,
    generate_batch,
    get_last_line,
    run_reproducer,
    summarize_status,
)

from harness import split_records

IS_OTHER_HOST = "--other-host" in sys.argv


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    disk_counts = dict.fromkeys(deployment.make_host_names(1, 7), 1)

    def configure_and_start(hosts):
        inventory_path = directory / "hosts.txt"
        inventory_path.write_text(
            "".join(
                f"{host} {deployment.get_address(host)} "
                + " ".join(
                    str(deployment.get_disk_directory(host, index)) for index in range(count)
                )
                + "\n"
                for host, count in disk_counts.items()
            )
        )
        deployment.run_command(
            "cluster",
            "configure",
            inventory_path,
            f"--output-directory={deployment.site_directory}",
            f"--state-directory={directory / 'state'}",
            "--coordinators=7",
            "--coordinator-option=maintenance.erasure_delay_seconds=1",
        )
        deployment.install_files(hosts)
        deployment.start_hosts(hosts)
        print(
            "installed node IDs:",
            {
                f"{host}/{path.stem}": re.search(r"node_id = (\d+)", path.read_text())[1]
                for host in hosts
                for path in sorted(deployment.get_config_directory(host).glob("node*.toml"))
            },
        )

    def count_chunk_files():
        return {
            f"{path.parent.name}/{path.name}": len(list(path.glob("*.chunk")))
            for path in sorted((directory / "disks").glob("*/*"))
        }

    def ingest_batch(batch_index):
        path = generate_batch(
            directory / f"{batch_index}.bcf", 200, 2000, "--batch-index", batch_index
        )
        result = deployment.run_command(
            "ingest",
            f"--batch=batch-{batch_index}",
            "--samples-per-tile=8",
            path,
            check=False,
            timeout=60,
        )
        print(f"ingest: exit_code={result.returncode} {get_last_line(result.stderr)}")
        return result.returncode == 0

    configure_and_start(list(disk_counts))
    deployment.wait_for_hosts(7)
    shutil.copytree(deployment.site_directory, directory / "backup")
    disk_counts["s008"] = 1
    configure_and_start(["s008"])
    if not IS_OTHER_HOST:
        disk_counts["s001"] = 2
        configure_and_start(["s001"])
    deployment.wait_for_hosts(8)
    time.sleep(2)
    assert ingest_batch(0)
    deployment.run_command("wait", "--timeout=60")
    expected_records = deployment.view_records()
    print("chunk files:", count_chunk_files())

    if not IS_CONTROL:
        shutil.rmtree(deployment.site_directory)
        shutil.copytree(directory / "backup", deployment.site_directory)
    if IS_OTHER_HOST:
        disk_counts["s009"] = 1
        disk_counts["s008"] = disk_counts.pop("s008")
        configure_and_start(["s009"])
    else:
        disk_counts["s001"] = 3
        configure_and_start(["s001"])
    failed_view_count = 0
    for _ in range(10):
        time.sleep(1)
        result = deployment.run_command("view", check=False)
        failed_view_count += (
            result.returncode != 0 or split_records(result.stdout) != expected_records
        )
    batch_count = 1 + ingest_batch(1)
    result = deployment.run_command("wait", "--timeout=20", check=False)
    print(f"wait_exit_code={result.returncode}", summarize_status(deployment), count_chunk_files())

    for batch_index in range(batch_count):
        deployment.run_command("withdraw", f"--batch=batch-{batch_index}", "--yes")
    remaining_counts = []
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        if summarize_status(deployment)["erasure_is_complete"]:
            remaining_counts.append(sum(count_chunk_files().values()))
        time.sleep(0.2)
    log_text = "".join(path.read_text() for path in (directory / "logs").glob("*.log"))
    print("remaining_counts:", remaining_counts)
    print("refusal:", re.findall(r".*use a new node_id.*", log_text)[:1])
    return bool(failed_view_count or any(remaining_counts)), (
        f"failed_view_count={failed_view_count}; {sum(map(bool, remaining_counts))} of "
        f"{len(remaining_counts)} reports of a complete erasure had up to "
        f"{max(remaining_counts, default=0)} chunk files left; "
        f"registration_count={log_text.count('registered nodes')}"
    )


run_reproducer(check_promise)
