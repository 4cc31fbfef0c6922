"""AVL9: a read-only disk still serves its chunks.

A disk becomes read-only during a chunk's write, as ext4 does after an error, so the unfinished file
stays. The node is then restarted, and must serve its chunks again. `--control` makes the disk
read-only while no write is in progress.
"""

from common import IS_CONTROL
from disk_shim import generate_batch, run_shim_reproducer, wait_until

MACHINE = "machine-08"


def check_promise(cluster, directory):
    paths = [
        generate_batch(
            directory / f"{index}.bcf", "--samples", 400, "--sites", 3000, "--batch-index", index
        )
        for index in range(2)
    ]
    options = ["--samples-per-tile", 20, "--extent-size", "2K"]
    cluster.run_command("ingest", "--batch", "first", paths[0], *options)
    cluster.run_command("wait")
    data_directory = cluster.directory / "machines" / MACHINE / "chunks/node-0"

    def list_unfinished_files():
        return [path.name for path in data_directory.glob("*-primary-*") if path.suffix != ".chunk"]

    cluster.set_faults(MACHINE, is_read_only=IS_CONTROL, hangs_writes=not IS_CONTROL)
    ingest = cluster.start_command("ingest", "--batch", "second", paths[1], *options)
    assert IS_CONTROL or wait_until(list_unfinished_files, 30, 0.05), "no write has started"
    cluster.set_faults(MACHINE, is_read_only=1, hangs_writes=0)
    assert ingest.wait() == 0, ingest.stderr.read()
    cluster.send_signal([MACHINE], pattern="node-*")
    assert wait_until(lambda: not cluster.list_process_ids([MACHINE], "node-*"), 10)
    try:
        cluster.start_machines("--timeout", 20)
    except RuntimeError as error:
        print(error)
    is_live = wait_until(lambda: cluster.get_status()["live_machine_count"] == 9, 15)
    last_line = (cluster.directory / "logs" / f"{MACHINE}.node-0.log").read_text().splitlines()[-1]
    print(last_line)
    return not is_live, (
        "expected 9 live machines after the restart, actual "
        f"{cluster.get_status()['live_machine_count']}; "
        f"unfinished_file_count={len(list_unfinished_files())}"
    )


run_shim_reproducer(check_promise, "--machines", 9)
