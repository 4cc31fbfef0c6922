"""SEC3: coordinators with old data directories accept an admin whose access has ended.

The end date of an admin is set, and passes. The coordinators' directories are then restored from
copies that precede it, while every node keeps the date. With --control only etcd's data is old.
"""

import shutil
import time

from regression.followups.common import IS_CONTROL, get_last_line, run_reproducer

from harness import Cluster, wait_until


def check_promise(directory):
    def run_as_user(*arguments):
        return cluster.run_command(*arguments, "--config", directory / "client.toml", check=False)

    def move_coordinator_files(move_file):
        for path in list(cluster.directory.glob("machines/*/*")):
            if path.name == "etcd" or (path.name == "access_state" and not IS_CONTROL):
                move_file(path, directory / "backup" / path.parent.name / path.name)

    def save_file(path, copy_path):
        copy_path.parent.mkdir(parents=True, exist_ok=True)
        (shutil.copytree if path.is_dir() else shutil.copy)(path, copy_path)

    def restore_file(path, copy_path):
        shutil.rmtree(path, ignore_errors=True)
        copy_path.replace(path)

    with Cluster(directory / "cluster") as cluster:
        cluster.run_command("user", "add", "ada", "--role=admin", "--output-directory", directory)
        cluster.wait_for_chunks()
        cluster.stop_cluster()
        move_coordinator_files(save_file)
        cluster.start_cluster()
        end_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 5))
        cluster.run_command("user", "update", "ada", "--end-date", end_time)
        wait_until(lambda: "the access ended" in run_as_user("batches").stderr)
        cluster.stop_cluster()
        move_coordinator_files(restore_file)
        cluster.start_cluster("--no-wait")
        result = run_as_user("admin", "recover-catalog", "--allow-incomplete", "--timeout=60")
    print(result.stderr, end="")
    return [f"after the end date: {get_last_line(result.stderr)}"] if result.returncode == 0 else []


run_reproducer(check_promise)
