"""One machine's files are damaged, old or from another cluster, for FaultRounds.

Use them only in a private network namespace, because a damaged address may be anyone's.
"""

import contextlib
import functools
import shutil
import signal
import time

import stored_files
from corruption import remove_file
from history.operations import Operation
from partitions import isolate_from_servers
from scenario import TIMEOUT_SECONDS
from stored_files import copy_path, list_file_kinds

from harness import wait_until
from harness.rpc import call_method, open_connection

DAMAGE_FUNCTIONS = [stored_files.overwrite_sector, stored_files.truncate_used_bytes]
# Long enough for a node to give up on the coordinators.
ISOLATED_BATCH_COUNT = 2


def damage_files(rounds, directory, kind):
    """Like the other mutations, returns whether it changed a file."""
    all_paths = list_file_kinds(directory)[kind]
    paths = [path for path in all_paths if path.stat().st_size]
    functions = DAMAGE_FUNCTIONS.copy()
    # A configuration with one wrong bit may be valid, and name another machine's directory.
    # `cluster up` writes an absent one again.
    if directory.parent.name != "config":
        functions += [remove_file, *[stored_files.flip_random_bit] * 2]
    if not paths:
        paths, functions = all_paths, [remove_file]
    damage_file = rounds.generator.choice(functions)
    for path in rounds.generator.choice([paths, [rounds.generator.choice(paths)]]):
        content = path.read_bytes()
        damage_file(path, rounds.generator)
        assert not path.exists() or path.read_bytes() != content
    rounds.log_step(f"  {damage_file.__name__}")
    return True


def roll_back_files(rounds, directory, kind):
    # The configuration does not change during a run.
    return directory.parent.name != "config" and stored_files.replace_files(
        directory, rounds.images.choose_old_image(directory.name), kind
    )


def swap_in_foreign_files(rounds, directory, kind):
    """The foreign files either keep their names, or take those of the machine's own."""
    foreign_directory = rounds.images.get_foreign_directory(directory)
    sources = list_file_kinds(foreign_directory).get(kind)
    if sources and rounds.generator.random() < 0.5:
        return stored_files.replace_files(directory, foreign_directory, kind)
    sources = sources or [
        path
        for other_directory in sorted(foreign_directory.parent.iterdir())
        for path in list_file_kinds(other_directory).get(kind, [])
    ]
    paths = list_file_kinds(directory)[kind] if sources else []
    changes = [
        stored_files.replace_content(path, rounds.generator.choice(sources)) for path in paths
    ]
    return any(changes)


def list_machine_kinds(rounds, machine):
    """Returns the directory of each kind of file that `machine` has now."""
    config_directory = rounds.faults.get_config_directory(machine)
    directories = [config_directory, rounds.cluster.get_machine_directory(machine)]
    return {kind: directory for directory in directories for kind in list_file_kinds(directory)}


def mutate_one_kind(rounds, machine, mutate_files):
    """Prefers the kinds to which the run has applied `mutate_files` least often."""
    directories = list_machine_kinds(rounds, machine)

    def get_rank(kind):
        # Most faults of the configuration merely keep a server from starting.
        weight = 1 if directories[kind].parent.name == "config" else 3
        return rounds.mutation_counts[mutate_files.__name__, kind], rounds.generator.expovariate(
            weight
        )

    for kind in sorted(directories, key=get_rank):
        if mutate_files(rounds, directories[kind], kind):
            rounds.mutation_counts[mutate_files.__name__, kind] += 1
            rounds.log_step(
                f"  {mutate_files.__name__} kind={kind} compacted={rounds.is_compacting}"
            )
            return
    raise AssertionError(f"{mutate_files.__name__} changed no file of machine={machine}")


def preserve_configuration(rounds, machine):
    """At the end of the round, installs the present configuration again if it has changed."""
    directory = rounds.faults.get_config_directory(machine)
    contents = {path: path.read_bytes() for path in directory.iterdir()}

    def restore_configuration():
        for path, content in contents.items():
            if path.read_bytes() != content:
                rounds.faults.cut_power([machine])
                path.write_bytes(content)

    rounds.undo.callback(restore_configuration)


def erase_node_directories(rounds, machine):
    rounds.faults.cut_power([machine])
    shutil.rmtree(rounds.cluster.get_machine_directory(machine) / "chunks")


def call_node_as_revoked_user(rounds, machine, call):
    credentials = rounds.scenario.client.credential_directory / call.credential / "user"
    # A damaged configuration has no address, and its node does not run.
    with (
        contextlib.suppress(OSError, KeyError, ValueError),
        open_connection(rounds.cluster, "node-0", credentials, machine) as connection,
    ):
        connection.settimeout(1)
        call.succeeded = call_method(connection, "ReadChunksRequest") == 0
    call.end_time = time.monotonic()
    rounds.scenario.history.operations.append(call)


def start_faulty_machine(rounds, machine):
    """At times only clients reach the machine, which then has nothing but its own files."""
    faults = rounds.faults
    rounds.needs_scrub = True
    revocations = rounds.scenario.history.select_operations("revoke_user", only_succeeded=True)
    if rounds.generator.random() < 0.75 or not revocations:
        faults.start_machines([machine])
        return
    rounds.log_step("  isolate_from_servers")
    rounds.undo.callback(faults.packet_filter.remove_rules)
    isolate_from_servers(faults, [machine], faults.get_other_machines([machine]))
    call = Operation("call_node", time.monotonic(), credential=revocations[-1].credential)
    faults.start_machines([machine])
    rounds.scenario.wait_for_batches(ISOLATED_BATCH_COUNT)
    call_node_as_revoked_user(rounds, machine, call)


def wait_for_new_chunk(rounds, machine):
    """Returns once `machine` has a chunk that its images lack, so that a rollback changes it."""
    images = rounds.images.images[machine]
    old_names = {path.name for image in images for path in image.rglob("*.chunk")}
    wait_until(
        lambda: {path.name for path in rounds.faults.get_chunk_files([machine])} - old_names,
        TIMEOUT_SECONDS,
        f"a new chunk on machine={machine}",
    )


def make_restart_fault(mutate_files):
    """Returns a fault that applies `mutate_files` while the machine is off."""

    @functools.wraps(mutate_files)
    def inject_fault(rounds, machine):
        if mutate_files is roll_back_files:
            wait_for_new_chunk(rounds, machine)
        preserve_configuration(rounds, machine)
        rounds.faults.cut_power([machine])
        mutate_one_kind(rounds, machine, mutate_files)
        start_faulty_machine(rounds, machine)

    return inject_fault


def damage_open_files(rounds, machine):
    """The servers run on, and read the files again only when the round ends with a restart."""
    rounds.needs_scrub = True
    preserve_configuration(rounds, machine)
    rounds.undo.callback(rounds.faults.cut_power, [machine])
    rounds.faults.pause_processes([machine])
    mutate_one_kind(rounds, machine, damage_files)
    rounds.cluster.signal_machines([machine], signal.SIGCONT)


def hide_etcd_revision(rounds, machine):
    """A standby has no database, so another of its files is damaged."""
    preserve_configuration(rounds, machine)
    rounds.faults.cut_power([machine])
    paths = list_file_kinds(rounds.cluster.get_machine_directory(machine)).get("snap/db")
    if paths:
        stored_files.flip_revision_key(
            max(paths, key=lambda path: path.stat().st_mtime), rounds.generator
        )
    else:
        mutate_one_kind(rounds, machine, damage_files)
    start_faulty_machine(rounds, machine)


def restore_old_disk(rounds, machine):
    rounds.images.replace_disk(machine, rounds.images.choose_old_image(machine))
    start_faulty_machine(rounds, machine)


def swap_in_foreign_disk(rounds, machine):
    """Replaces the whole disk, or only what the coordinator or its etcd member stores."""
    directory = rounds.cluster.get_machine_directory(machine)
    foreign_directory = rounds.images.get_foreign_directory(directory)
    names = {path.name for path in foreign_directory.iterdir()}
    rounds.faults.cut_power([machine])
    for name in rounds.generator.choice([names, names - {"chunks"}, {"etcd"}]):
        shutil.rmtree(directory / name, ignore_errors=True)
        copy_path(foreign_directory / name, directory / name)
        if name == "chunks":
            # A node refuses another cluster's directory until an operator erases it.
            rounds.undo.callback(erase_node_directories, rounds, machine)
    start_faulty_machine(rounds, machine)


FILE_KIND_FAULTS = [
    make_restart_fault(mutate_files)
    for mutate_files in (damage_files, roll_back_files, swap_in_foreign_files)
]
FILE_FAULTS = [
    *FILE_KIND_FAULTS * 2,
    damage_open_files,
    hide_etcd_revision,
    restore_old_disk,
    swap_in_foreign_disk,
]
