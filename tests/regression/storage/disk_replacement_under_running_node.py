"""OPS5: "Mount an empty one at the same directory, and start the node" replaces a disk.

The node's process outlives its failed disk, as it does after a hot swap. The directory is replaced
by an empty one, and `cluster up` starts whatever is stopped. The control kills the node first.
"""

import shutil

from common import (
    IS_CONTROL,
    create_work_directory,
    generate_batch,
    run_main,
    summarize_status,
    wait_for_live_machines,
)

from harness import Cluster


def main() -> tuple[bool, str]:
    with create_work_directory() as directory, Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("batch", generate_batch(directory / "batch.bcf", 200, 500), wait=True)
        machine = "machine-06"
        if IS_CONTROL:
            cluster.kill_machines([machine])
        (data_directory,) = (cluster.get_machine_directory(machine) / "chunks").iterdir()
        shutil.rmtree(data_directory.rename(directory / "failed_disk"))
        data_directory.mkdir(exist_ok=True)
        start = cluster.run_command("cluster", "up", cluster.directory, "--timeout=20", check=False)
        has_resumed = wait_for_live_machines(cluster, timeout=20)
        result = cluster.run_command("wait", "--timeout=30", check=False)
        status = summarize_status(cluster)
    return not has_resumed, (
        f"cluster up exit_code={start.returncode}, wait exit_code={result.returncode}; {status}"
    )


run_main(main)
