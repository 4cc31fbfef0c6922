"""Backs up the cluster while it changes, and restores those backups to other clusters."""

import itertools
import re
import shutil
import signal
import threading
from collections.abc import Iterator
from pathlib import Path

from harness import Cluster, run_program
from promises.client import RecordingClient
from promises.operations import Change, RecordDirectory

PRUNE_ERROR = "hold values of withdrawn samples; pass --prune-batch"
# The batch's name, and its ID if two batches have that name.
WITHDRAWN_BATCH = re.compile(r'the files of the withdrawn batch "(.+?)"(?: \(ID (\w+)\))?')
# The machine and rack counts of the clusters to which the backups are restored.
TARGET_TOPOLOGIES = ((7, None), (21, 7), (10, None))


def get_backup_directory(record: RecordDirectory) -> Path:
    return record.path / "backup"


def create_backup(client: RecordingClient, name: str) -> None:
    """Also keeps a copy of the snapshot in backups/, under the name of the successful attempt."""
    directory = get_backup_directory(client.record)
    interruption = client.generator.choice([None, signal.SIGSTOP, signal.SIGKILL])
    if not directory.exists():
        interruption = None
    options: list[str] = []
    for attempt in range(6):
        change = Change("backup", f"{name}.{attempt}", error_pattern=PRUNE_ERROR)
        arguments = ["backup", "create", directory, *options]
        operation = client.run_write(change, *arguments, interruption=interruption)
        if operation.exit_code == 0 or operation.is_killed:
            client.run_write(Change("verify"), "backup", "verify", directory)
        if operation.exit_code == 0:
            copy_path = client.record.path / "backups" / change.name
            copy_path.parent.mkdir(exist_ok=True)
            run_program("cp", "--archive", "--link", directory, copy_path)
            return
        batches = WITHDRAWN_BATCH.findall(operation.stderr)
        options = [f"--prune-batch={batch_id or batch_name}" for batch_name, batch_id in batches]
        interruption = None
    raise RuntimeError(f"no attempt of backup={name} succeeded")


def run_backups(client: RecordingClient) -> Iterator[float]:
    for index in itertools.count():
        create_backup(client, f"{index:04}")
        yield client.generator.uniform(1, 6)


def require_damage_refusal(client: RecordingClient, directory: Path) -> None:
    """Damages one chunk file, which `verify` must name, and then replaces it."""
    path = client.generator.choice(sorted(directory.glob("batches/*/*/*")))
    content = path.read_bytes()
    offset = client.generator.randrange(len(content))
    # The file has a link in other backups.
    path.unlink()
    path.write_bytes(content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :])
    change = Change("verify", must_fail=True, error_pattern=path.name)
    client.run_write(change, "backup", "verify", directory)
    path.write_bytes(content)


def restore_backup(client: RecordingClient, directory: Path) -> None:
    """Kills or pauses some first attempts. 3 machines or a rack are killed meanwhile."""
    cluster, generator = client.cluster, client.generator
    require_damage_refusal(client, directory)
    racks = list(cluster.get_racks().values())
    victims = generator.choice(racks) if racks else generator.sample(cluster.get_machine_names(), 3)
    timer = threading.Timer(generator.uniform(0, 2), cluster.kill_machines, [victims])
    timer.start()
    client.repeat_write(Change("restore", directory.name), "backup", "restore", "--yes", directory)
    timer.join()


def check_restores(record: RecordDirectory, seed: int) -> Iterator[Path]:
    """Yields each cluster's directory after it has stopped."""
    directories = sorted((record.path / "backups").iterdir())
    for index, (machine_count, rack_count) in enumerate(TARGET_TOPOLOGIES):
        directory = directories[
            (len(directories) - 1) * (index + 1) // (len(TARGET_TOPOLOGIES) + 1)
        ]
        path = record.path / f"restored-{index}"
        with Cluster(path, machine_count, rack_count=rack_count) as cluster:
            client = RecordingClient(cluster, record, f"restore {seed} {index}", directory.name)
            restore_backup(client, directory)
            client.read_whole_store(["auto"])
            client.run_write(Change("start"), "cluster", "up", path)
            client.run_write(Change("wait"), "wait", "--timeout=240")
            client.read_whole_store(["position"])
        shutil.rmtree(path / "machines")
        yield path
