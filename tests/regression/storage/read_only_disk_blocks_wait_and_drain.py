"""OPS6, OPS9, WDR4: `wait` and `admin drain` end beside a read-only disk, with a true exit code.

A disk of a running node is remounted read-only. Its machine's drain must fail by name, since the
chunks stay. `wait` must succeed while they are mere surplus copies, and fail by name once they hold
withdrawn cells. When the disk is writable again, they are deleted. The control leaves it writable.
"""

from common import (
    IS_CONTROL,
    create_work_directory,
    enter_mount_namespace,
    generate_batch,
    list_chunk_files,
    run_main,
    run_query,
)

from harness import Cluster, run_program, wait_until

MACHINE = "machine-08"


def check_commands(cluster: Cluster) -> list[str]:
    violations = []

    def check_command(expected_error: str, *arguments: str) -> None:
        result = run_query(cluster, *arguments, timeout=60)
        expected_error = "" if IS_CONTROL else expected_error
        if result.exit_code != bool(expected_error) or expected_error not in result.stderr:
            violations.append(f"{arguments}: exit_code={result.exit_code} {result.stderr}")

    def remount_disk(mode: str) -> None:
        mount_point = cluster.get_machine_directory(MACHINE) / "chunks"
        # It fails while a file is open for writing.
        command = ("mount", "-o", f"remount,{mode}", mount_point)
        wait_until(lambda: run_program(*command, check=False).returncode == 0)

    remount_disk("rw" if IS_CONTROL else "ro")
    check_command("refuses deletions", "admin", "drain", MACHINE)
    check_command("", "wait")
    for withdrawal in ([f"S{index:07}" for index in range(0, 40, 2)], ["--batch=batch"]):
        old_chunks = list_chunk_files(cluster)
        cluster.run_command("withdraw", "--yes", *withdrawal)
        check_command(f"cannot finish on machines=[{MACHINE}]", "wait")
        holders = sorted({chunk.machine for chunk in old_chunks if chunk.path.exists()})
        erasure = cluster.get_status()["erasure"]
        if holders != erasure["pending_machines"] or erasure["is_complete"] != IS_CONTROL:
            violations.append(f"{holders=} {erasure=}")
    remount_disk("rw")
    check_command("", "admin", "drain", MACHINE)
    if list_chunk_files(cluster) or not cluster.get_status()["erasure"]["is_complete"]:
        violations.append("the erasure has not finished on the writable disk")
    return violations


def main() -> tuple[bool, str]:
    enter_mount_namespace()
    with create_work_directory() as directory:
        mount_point = directory / "cluster" / "machines" / MACHINE / "chunks"
        mount_point.mkdir(parents=True)
        run_program("mount", "-t", "tmpfs", "tmpfs", mount_point)
        try:
            with Cluster(directory / "cluster", 9) as cluster:
                path = generate_batch(directory / "batch.bcf", 40, 300)
                cluster.ingest_batch("batch", path, "--samples-per-tile=4", wait=True)
                violations = check_commands(cluster)
        finally:
            run_program("umount", "--lazy", mount_point)
    return bool(violations), "; ".join(violations)


run_main(main)
