"""An acknowledged batch or part is intact and fully redundant."""

import collections
import json
import os
import re
import shutil
import signal
import subprocess
import time

import pytest
from fault_clusters import start_faulty_cluster

from harness import (
    Cluster,
    Cohort,
    get_program_path,
    read_bcftools_records,
    run_program,
    split_records,
    wait_until,
)
from harness.batch_inputs import write_batch
from harness.chunk_files import get_chunk_machine, list_chunk_files
from harness.command_results import get_last_line, try_command
from harness.compilation import compile_library
from harness.deployment import end_servers
from harness.errors import require_condition
from harness.host_deployment import Deployment
from harness.modes import IS_CONTROL
from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.timeout(900)


OPTIONS = ["--batch=week", "--threads=2", "--samples-per-tile=2", "--position-fields=GT"]


def list_primary_holders(cluster):
    """Returns the machines of the only stripe's primaries: the tile's, then those of parity."""
    paths = sorted(cluster.directory.glob("machines/*/chunks/*/*-primary-*"), key=os.path.basename)
    require_condition(len(paths) == 5, f"{paths=}")
    tile_path = max(paths[:2], key=os.path.getsize)
    return [path.parts[-4] for path in (tile_path, *paths[2:])]


def destroy_disks(cluster, machines):
    end_servers(cluster, machines, "node-*", signal.SIGKILL)
    for machine in machines:
        shutil.rmtree(cluster.get_machine_directory(machine) / "chunks")


def kill_ingest_before_acknowledgment(cluster, path, failpoint_path):
    failpoint_path.write_text("pause")
    with cluster.start_command("ingest", *OPTIONS, path) as process:
        wait_until(failpoint_path.with_suffix(".hit").exists, description="the commit")
        process.kill()
    require_condition(process.returncode != 0, "the first ingest was acknowledged")


def test_repeated_ingest_restores_redundancy(directory):
    """Regression test for L25. After `ingest` exits with 0, the batch survives any 3 machine
    losses.

    An ingest is killed after its commit and before its acknowledgment, and one disk fails. The
    ingest is repeated, as documented, and exits with 0. Then 3 disks fail. In the control, there is
    no first ingest. The same number of disks fails at the same times.
    """
    path = write_small_vcf(directory / "week.vcf", ["A", "B"], site_count=9000)
    environment = {"FIDELIS_FAILPOINT_DIRECTORY": str(directory)}
    with Cluster(directory / "cluster", 10, environment=environment) as cluster:
        if IS_CONTROL:
            destroy_disks(cluster, ["machine-09"])
        else:
            kill_ingest_before_acknowledgment(cluster, path, directory / "commit_after_records")
            *victims, first_victim = list_primary_holders(cluster)
            destroy_disks(cluster, [first_victim])
            cluster.signal_machines(cluster.get_machine_names(), signal.SIGCONT)
        result = cluster.run_command("ingest", *OPTIONS, path)
        margin = cluster.get_status()["margin"]
        destroy_disks(cluster, list_primary_holders(cluster)[:3] if IS_CONTROL else victims)
        view = cluster.run_command("view", "--threads=2", check=False)
        if view.returncode == 0 and split_records(view.stdout) == read_bcftools_records(path):
            return
        repeat = cluster.run_command("ingest", *OPTIONS, path, check=False)
        violations = [
            f"the ingest exits with 0 at {margin=} ({get_last_line(result.stderr)})",
            f"after 3 losses margin={cluster.get_status()['margin']}",
            f"a further repeat exits with {repeat.returncode}",
            get_last_line(view.stderr),
        ]
        assert not violations


def list_stripe_machines(cluster):
    """Returns, for each stripe, the machines that have its primaries, in slot order."""
    stripes = collections.defaultdict(dict)
    for path in list_chunk_files(cluster, "*-primary-*"):
        stripe_index, slot_index = map(int, path.name.split("-")[1:3])
        stripes[stripe_index][slot_index] = get_chunk_machine(path)
    return [[slots[index] for index in sorted(slots)] for _, slots in sorted(stripes.items())]


@pytest.mark.parametrize("variant", ["parts"], indirect=True)
def test_repeated_ingest_checks_chunks(directory, exit_stack, variant):
    """Regression test for L25. A repeated ingest is acknowledged without checking that the batch's
    chunks exist.

    1. An ingest is killed after its commit, so it is not acknowledged.
    2. One of 11 machines is lost. Its chunks await the default grace period of 5 minutes.
    3. The same command is run again, as documented, and exits with 0: the first acknowledgment.
    4. Three machines are lost, and so are cells of the batch. Another repeat still exits with 0.
       The control kills the first ingest before its commit. The variant "parts" repeats `ingest
       --commit` instead. `--position-fields` keeps the margin at 3, as it is for any batch while
       its second layout lags.
    """
    cluster = exit_stack.enter_context(Cluster(directory / "cluster", 11))
    path = write_batch(directory, "batch", sample_count=76, site_count=100)
    options = ["--threads=2", "--samples-per-tile=4", "--position-fields=GT", path]
    command = ["ingest", "--batch=batch", *options]
    if "parts" in variant:
        cluster.run_command(*command, "--part=1/1")
        command = ["ingest", "--batch=batch", "--commit"]
        if not IS_CONTROL:
            # Stands for a commit whose response is lost.
            cluster.run_command(*command)
    else:
        (directory / ("ingest.reserved" if IS_CONTROL else "ingest.committed")).write_text("kill")
        environment = {**cluster.environment, "FIDELIS_FAILPOINT_DIRECTORY": str(directory)}
        assert try_command(cluster, *command, env=environment).returncode != 0
    cluster.wait_for_chunks()

    # A standby, so that the catalog keeps its quorum.
    cluster.wipe_machines(["machine-10"])
    wait_until(lambda: cluster.get_status()["live_machine_count"] == 10)
    if try_command(cluster, *command).returncode != 0:
        assert not IS_CONTROL
        return
    margin = cluster.get_status()["margin"]
    cluster.wipe_machines(min(list_stripe_machines(cluster), key=len)[:3])
    result = try_command(cluster, "view", "-H", "--threads=2")
    if result.returncode == 0:
        assert len(result.stdout.splitlines()) == 100
        return
    assert "no readable source" in result.stderr
    exit_code = try_command(cluster, *command).returncode
    pytest.fail(
        f"{margin=} at the acknowledgment; a repeat for the unreadable batch has {exit_code=}; "
        + get_last_line(result.stderr)[:120]
    )


# SegmentTable::load_table reads the table's 4-byte size, and then the table.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static atomic_int table_count;
static __thread off_t table_end = -1;
ssize_t pread(int descriptor, void* bytes, size_t size_bytes, off_t offset) {
  const ssize_t result = syscall(SYS_pread64, descriptor, bytes, size_bytes, offset);
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (table_count || readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/spill/"))
    return result;
  if (result > 26 && offset + result == table_end && table_count++ == 0) {
    ((char*)bytes)[22] ^= atoi(getenv("FLIP_MASK"));
    fputs("read a spilled table\n", stderr);
  }
  table_end = size_bytes == 4 ? offset : -1;
  return result;
}
"""


def test_flipped_spill_file_is_detected(directory, exit_stack):
    """Regression test for L28. A flipped bit of a spill file is stored, and the tile cannot be
    rebuilt.

    One read of a segment table from the spill directory returns one flipped bit in
    `max_cell_sizes`. The ingest is acknowledged, and the scrub finds nothing. The sample-major and
    parity chunks are then deleted, and the position-major chunk never reproduces that tile. The
    control flips no bit.
    """
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    path, spill_directory = directory / "batch.bcf", directory / "spill"
    spill_directory.mkdir()
    generator_options = ["--samples=400", "--sites=80000", "--threads=2", "-l", 1, "-o", path]
    run_program(get_program_path("fidelis-generate"), *generator_options)
    environment = {
        **cluster.environment,
        "LD_PRELOAD": str(compile_library(directory, LIBRARY_SOURCE)),
        "FLIP_MASK": "0" if IS_CONTROL else "16",
    }
    options = ["--memory-limit=256M", "--extent-size=4M", "--spill-directory", spill_directory]
    ingest = try_command(
        cluster, "ingest", "--batch=batch", "--threads=2", *options, path, env=environment
    )
    assert "read a spilled table" in ingest.stderr, ingest.stderr
    if ingest.returncode != 0:
        assert not IS_CONTROL
        return
    cluster.wait_for_chunks()
    print(cluster.run_command("admin", "scrub").stdout, "margin:", cluster.get_status()["margin"])
    cluster.stop_cluster()
    chunk_count = len(list_chunk_files(cluster, "*-primary-*"))
    for chunk_path in list_chunk_files(cluster, "*-primary-*"):
        chunk_path.unlink()
    cluster.start_cluster()
    result = try_command(cluster, "wait", "--timeout=20")
    status = json.loads(cluster.run_command("status", "--json", check=False).stdout)
    has_mismatch = any(
        "digest mismatch of counterpart" in log_path.read_text()
        for log_path in cluster.directory.glob("logs/*.log")
    )
    try_command(cluster, "view", "--threads=2", "-Ou", "-o", directory / "output.bcf")
    assert result.returncode == 0 or has_mismatch
    description = (
        f"missing_chunk_count={status['missing_chunk_count']} of {chunk_count}, {has_mismatch=}"
    )
    assert result.returncode == 0, description


RETENTION_SECONDS = 20


def test_repeated_part_extends_expiry(directory, exit_stack):
    """Regression test for L34. A part is kept for the retention time after the `--part` command
    that confirmed it.

    The first command is killed before its exit, so only the repeat confirms the part.
    """
    options = {"part_retention_seconds": RETENTION_SECONDS}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 7, coordinator_options=options)
    )
    cluster = faults.cluster
    arguments = ["ingest", "--batch=a", "--part=1/1", write_batch(directory, "a")]
    faults.arm_failpoint("ingest.before_commit" if IS_CONTROL else "ingest.committed")
    assert try_command(cluster, *arguments).returncode != 0
    time.sleep(RETENTION_SECONDS - 6)
    try_command(cluster, *arguments).check_returncode()
    time.sleep(12)
    result = try_command(cluster, "ingest", "--batch=a", "--commit")
    assert result.returncode == 0, f"the commit 12 s later has exit_code={result.returncode}"


def drain_machines(cluster, machines, exit_stack):
    """Returns whether every drain has exited with 0 within 60 s."""
    drains = [cluster.start_command("admin", "drain", machine) for machine in machines]
    for drain in drains:
        exit_stack.callback(drain.kill)
    try:
        return all(drain.wait(timeout=60) == 0 for drain in drains)
    except subprocess.TimeoutExpired:
        return False


def list_writing_machines(cluster):
    """Returns [] until a stripe of tiles is being written."""
    paths = (cluster.directory / "machines").glob("*/chunks/node-0/*.partial")
    machines = sorted({path.parents[2].name for path in paths})
    return machines if len(machines) >= 7 else []


def test_drain_covers_stripe_in_flight(directory, exit_stack):
    """Regression test for L8. A drained host can be switched off, and an acknowledged batch is
    never lost.

    Four hosts are drained while an ingest writes a stripe to them (the disks are slow, as they are
    for full-size chunks). Each drain exits with 0, because that stripe has no record yet. The
    ingest is then acknowledged with 4 of its chunks on the drained hosts. Switching those off, as
    documented, makes the batch unreadable, although no machine has failed. In the control the
    drains end before the ingest starts.
    """
    path = Cohort(samples_per_batch=400, site_count=8000).write_batch(directory)
    cluster = Cluster(directory / "store", 12, node_options={"disk_bytes_per_second": 25_000})
    exit_stack.enter_context(cluster)
    if IS_CONTROL:
        drained_machines = cluster.get_machine_names()[-4:]
        assert drain_machines(cluster, drained_machines, exit_stack)
    ingest = cluster.start_command(
        "ingest", "--batch=a", "--samples-per-tile=80", path, stderr=subprocess.PIPE, text=True
    )
    exit_stack.callback(ingest.kill)
    if not IS_CONTROL:
        drained_machines = wait_until(lambda: list_writing_machines(cluster))[-4:]
        if not drain_machines(cluster, drained_machines, exit_stack):
            return
        print(f"the drains exited with 0: is_ingest_running={ingest.poll() is None}")
    if ingest.wait(timeout=170) != 0:
        print(f"the ingest was refused: {get_last_line(ingest.stderr.read())}")
        return

    cluster.kill_machines(drained_machines)
    result = cluster.run_command("view", "-r", "chr17:43000000-43001000", check=False)
    description = (
        f"with the drained hosts off, margin={cluster.get_status()['margin']} and view exits with "
        f"{result.returncode} {get_last_line(result.stderr)}"
    )
    assert result.returncode == 0, description


def select_lost_hosts(deployment, hosts):
    """Returns 3 hosts of the stripe that is on the fewest hosts."""
    hosts_by_stripe = collections.defaultdict(set)
    for host in hosts:
        for path in deployment.get_disk_directory(host).rglob("*.chunk"):
            hosts_by_stripe[path.name.split("-")[1]].add(host)
    return sorted(min(hosts_by_stripe.values(), key=len))[:3]


def test_two_nodes_at_one_address_count_once(directory, exit_stack):
    """Regression test for L12. An acknowledged batch survives any 3 machine losses, and `margin`
    tells the truth.

    The advertised address of host s007 reaches the node of s006, as after a wrong DNS record or an
    alias in the inventory. No request or response names its node, so the chunks of both nodes go to
    one disk. The ingest is acknowledged, and `status` reports 7 live machines and a margin of 3.
    The loss of 3 machines then makes the batch unreadable. In the control each address is correct.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 7)
    deployment.configure_hosts(hosts)
    deployment.install_files(hosts)
    if not IS_CONTROL:
        path = deployment.get_config_directory("s007") / "node-0.toml"
        line = f'advertise_address = "{deployment.get_address("s006")}:7410"'
        path.write_text(re.sub(r"advertise_address = .*", line, path.read_text()))
    deployment.start_hosts(hosts)
    try:
        deployment.wait_for_hosts(7)
    except TimeoutError:
        if IS_CONTROL or deployment.get_status()["live_machine_count"] != 6:
            raise
        return

    path = Cohort(samples_per_batch=200, site_count=4000).write_batch(directory)
    # The second layout may lag, and P1 holds from the acknowledgment.
    deployment.run_command("admin", "pause-maintenance")
    deployment.run_command("ingest", "--batch=a", "--samples-per-tile=8", path)
    expected_records = deployment.view_records()
    status = deployment.get_status()
    chunk_counts = [
        len(list(deployment.get_disk_directory(host).rglob("*.chunk"))) for host in hosts
    ]
    print(f"chunk_counts={chunk_counts}")

    lost_hosts = select_lost_hosts(deployment, hosts)
    deployment.stop_hosts(lost_hosts, signal_number=signal.SIGKILL)
    result = deployment.run_command("view", check=False)
    is_violated = result.returncode != 0 or split_records(result.stdout) != expected_records
    description = (
        f"status had live_machine_count={status['live_machine_count']} margin={status['margin']}; "
        f"after 3 losses view exits with {result.returncode} {get_last_line(result.stderr)}"
    )
    assert not is_violated, description
