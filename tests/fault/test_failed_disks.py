"""Disks that are full, read-only or unreadable."""

import errno
import json
import resource
import signal
import subprocess
import time

import pytest
from disk_faults import start_disk_fault_cluster
from fault_clusters import start_faulty_cluster
from shim_control import MachineShim

from harness import Cluster, get_program_path, run_program, split_records, wait_until
from harness.alerts import ALERT_RULES
from harness.batch_inputs import generate_batch, write_batch
from harness.chunk_files import get_chunk_machine, list_chunk_files, list_chunks
from harness.command_results import (
    get_error,
    get_last_line,
    run_query,
    summarize_status,
    try_command,
)
from harness.deployment import end_servers, fetch_metrics, read_server_config
from harness.errors import TriggerError
from harness.modes import IS_CONTROL
from harness.small_vcf import write_small_vcf
from harness.vcf_text import format_header, format_record, write_lines

pytestmark = pytest.mark.timeout(900)


SCRAPE_INTERVAL_SECONDS = 5


def scrape_servers(cluster, machines, server):
    samples = {}
    for machine in machines:
        metrics = fetch_metrics(cluster, machine, server)
        for name, value in {**metrics, "up": float(bool(metrics))}.items():
            if "{" not in name:
                samples[f'{name}{{job="fidelis",instance="{machine}"}}'] = value
    return samples


def does_alert_fire(alert_name, scrapes, directory):
    series = [
        {
            "series": name,
            "values": " ".join(f"{scrape[name]:f}" if name in scrape else "_" for scrape in scrapes)
            + ("+0x240" if name in scrapes[-1] else ""),
        }
        for name in set().union(*scrapes)
    ]
    check = {
        "expr": f'max(max_over_time(ALERTS{{alertname="{alert_name}",alertstate="firing"}}[1h]))',
        "eval_time": "20m",
        "exp_samples": [{"labels": "{}", "value": 1}],
    }
    interval = f"{SCRAPE_INTERVAL_SECONDS}s"
    suite = {
        "rule_files": [str(ALERT_RULES)],
        "evaluation_interval": interval,
        "tests": [{"interval": interval, "input_series": series, "promql_expr_test": [check]}],
    }
    (directory / "suite.yml").write_text(json.dumps(suite))
    result = run_program("promtool", "test", "rules", directory / "suite.yml", check=False)
    assert result.returncode == 0 or "got: nil" in result.stdout + result.stderr, result
    return result.returncode == 0


def test_alerts_fire_on_their_conditions(directory, exit_stack):
    """Regression test for D3. Each alert fires on its documented condition.

    1. FidelisNodeReadOnly ("an fsync failed"): the gauge is 0 for 10 s, and the rule needs 5
       minutes.
    2. FidelisCatalogUnavailable ("no coordinator can report the status"): with 4 of 7 voters down,
       `fidelis status` fails, but a surviving maintenance leader keeps status_available at 1.
    3. The same alert with every coordinator down: the rule's metric has no series.

    The test scrapes the servers, and has promtool evaluate the shipped rules on those samples, with
    the last ones repeated for 20 minutes. In the control the disk is full, and the maintenance
    leader is among the 4 voters that are down.
    """
    shim = MachineShim(directory / "faults/machine-00", group_id=0)
    environment = {
        "LD_PRELOAD": str(get_program_path("libfidelis_fault_shim.so")),
        "FIDELIS_FAULT_DIRECTORY": str(directory / "faults"),
    }
    node_options = {"reserved_bytes": 1 << 60} if IS_CONTROL else {}
    cluster = Cluster(directory / "store", environment=environment, node_options=node_options)
    exit_stack.enter_context(cluster)
    machines = cluster.get_machine_names()

    scrapes = [scrape_servers(cluster, machines[:1], "node-0")]
    if not IS_CONTROL:
        shim.control.failed_fsync.value = 1
        cluster.ingest_batch("a", write_small_vcf(directory / "a.vcf", ["A"]))
        shim.control.failed_fsync.value = 0
        assert shim.control.failed_fsync.hit_count > 0
    for _ in range(5):
        scrapes.append(scrape_servers(cluster, machines[:1], "node-0"))
        time.sleep(SCRAPE_INTERVAL_SECONDS)
    results = {"FidelisNodeReadOnly": does_alert_fire("FidelisNodeReadOnly", scrapes, directory)}

    leader_address = cluster.get_status()["leader_address"]
    machines.sort(
        key=lambda machine: (
            read_server_config(cluster, machine, "coordinator")["listen_address"] == leader_address
        ),
        reverse=IS_CONTROL,
    )
    scrapes = [scrape_servers(cluster, machines, "coordinator")]
    end_servers(cluster, machines[:4], "coordinator", signal.SIGKILL)
    time.sleep(60)
    assert cluster.run_command("status", check=False).returncode != 0
    scrapes.append(scrape_servers(cluster, machines, "coordinator"))
    alert_name = "FidelisCatalogUnavailable"
    results[f"{alert_name} with 4 down"] = does_alert_fire(alert_name, scrapes, directory)
    if not IS_CONTROL:
        end_servers(cluster, machines[4:], "coordinator", signal.SIGKILL)
        scrapes.append(scrape_servers(cluster, machines, "coordinator"))
        results[f"{alert_name} with 7 down"] = does_alert_fire(alert_name, scrapes, directory)
    assert all(results.values()), f"has_fired={results}"


AFFECTED_COUNT = 7


def test_descriptor_shortage_marks_no_chunk(directory, exit_stack):
    """Regression test for H42. `margin` is true, and repair and erasure run while intact sources
    exist.

    The nodes of 7 of 8 machines cannot open a file for 0.5 s of an `admin scrub`. The limit is then
    restored, and no file has changed. The test waits for the cluster to settle, destroys one
    machine, and waits for its repair. In the control the limit is never lowered.
    """
    options = {
        f"maintenance.{key}_seconds": 1
        for key in ("grace_period", "secondary_grace_period", "erasure_delay")
    }
    cluster = exit_stack.enter_context(
        Cluster(
            directory / "cluster",
            8,
            coordinator_options=options,
            # Slow disks make the scrub last until the limit is lowered.
            node_options={"disk_requests_per_second": 30},
        )
    )
    cluster.ingest_batch(
        "batch",
        generate_batch(directory / "batch.bcf", 200, 4000),
        "--samples-per-tile=8",
        wait=True,
    )
    expected_records = cluster.view_records()
    machines = cluster.get_machine_names()

    def check_view(stage):
        result = cluster.run_command("view", check=False)
        is_correct = result.returncode == 0 and split_records(result.stdout) == expected_records
        print(f"{stage}: is_view_correct={is_correct} {get_last_line(result.stderr)}")
        return is_correct

    limits = {
        process_id: resource.prlimit(process_id, resource.RLIMIT_NOFILE)
        for machine in machines[:AFFECTED_COUNT]
        for process_id in cluster.get_process_ids(machine, "node*")
    }
    assert len(limits) == AFFECTED_COUNT, limits
    scrub = cluster.start_command("admin", "scrub", stdout=subprocess.PIPE, text=True)
    time.sleep(0.25)
    if not IS_CONTROL:
        for process_id, (_, hard_limit) in limits.items():
            resource.prlimit(process_id, resource.RLIMIT_NOFILE, (8, hard_limit))
    time.sleep(0.5)
    for process_id, limit in limits.items():
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limit)
    scrub_summary = scrub.communicate(timeout=60)[0].strip()
    print("scrub:", scrub_summary)

    first_exit_code = cluster.run_command("wait", "--timeout=25", check=False).returncode
    first_status = summarize_status(cluster)
    print(f"after the shortage: wait_exit_code={first_exit_code} {first_status}")
    is_readable = check_view("after the shortage")
    cluster.wipe_machines(machines[-1:])
    second_exit_code = cluster.run_command("wait", "--timeout=25", check=False).returncode
    print(f"after 1 loss: wait_exit_code={second_exit_code} {summarize_status(cluster)}")
    is_readable &= check_view("after 1 loss")
    if second_exit_code:
        print("second scrub:", cluster.run_command("admin", "scrub", check=False).stdout.strip())
        cluster.run_command("wait", "--timeout=25", check=False)
        print("after the second scrub:", summarize_status(cluster))
    description = (
        f"with every file intact margin={first_status['margin']} corrupt_chunk_count="
        f"{first_status['corrupt_chunk_count']}; wait exits with {first_exit_code}, and with "
        f"{second_exit_code} after 1 loss; is_readable={is_readable}"
    )
    assert not first_exit_code and not second_exit_code and is_readable, description


@pytest.mark.parametrize("variant", ["default", "batch"], indirect=True)
def test_deletions_finish_on_full_disk(directory, exit_stack, variant):
    """Regression test for H84. `wait` never returns while one disk has no space for its tombstone
    log.

    Every write of one machine fails with ENOSPC, also after it has deleted files. Then a sample is
    withdrawn, or with the variant "batch" the whole batch. In the control the disk stays writable.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 9))
    cluster = faults.cluster
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    old_chunks = list_chunk_files(cluster)
    machine = get_chunk_machine(list_chunk_files(cluster, "*-0-1-primary-*")[0])
    faults.shims[machine].control.full_disk.value = int(not IS_CONTROL)
    cluster.run_command("withdraw", "--yes", "--batch=a" if "batch" in variant else "a_0")
    result = try_command(cluster, "wait", "--timeout=90")
    assert any(get_chunk_machine(path) == machine and not path.exists() for path in old_chunks)
    assert result.returncode == 0, f"wait has exit_code={result.returncode}"


# The sticky bit marks the damaged inode, so a replacement of the file ends the fault.
SHIM_SOURCE = r"""
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t read(int descriptor, void* buffer, size_t size) {
  struct stat status;
  if (fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) && (status.st_mode & S_ISVTX)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_read, descriptor, buffer, size);
}
"""


def test_unreadable_record_is_replaced(directory, cluster):
    """Regression test for H19. A server replaces its own damaged files, and 3 losses are safe after
    `wait`.

    Reads of one record file of one node fail with EIO, as for a bad sector, or for a flipped bit on
    ZFS or Btrfs. A new file of that name is readable. After `admin scrub` and `wait`, the cluster
    restarts without 3 other machines. In the control the same file has a flipped bit and stays
    readable.
    """
    shim_path = directory / "shim.so"
    run_program("cc", "-shared", "-fPIC", "-o", shim_path, "-xc", "-", input=SHIM_SOURCE)
    cluster.stop_cluster()
    cluster.environment["LD_PRELOAD"] = str(shim_path)
    cluster.start_cluster("--timeout=60")
    records = [format_record("chr1", 100, ["0/1", "0/0"])]
    path = write_lines(directory / "in.vcf", format_header(["chr1"], ["A", "B"]), records)
    cluster.ingest_batch("week-1", path, wait=True)
    expected = cluster.run_command("view", "-H").stdout

    record_path = min(cluster.get_machine_directory("machine-00").rglob("event.*.record"))
    if IS_CONTROL:
        content = record_path.read_bytes()
        record_path.write_bytes(bytes([content[0] ^ 1]) + content[1:])
    else:
        record_path.chmod(0o1600)
    print(cluster.run_command("admin", "scrub").stdout.strip())
    time.sleep(15)
    if cluster.run_command("wait", "--timeout=30", check=False).returncode != 0:
        return
    margin = cluster.get_status()["margin"]

    cluster.stop_cluster()
    machine_options = [f"--only={name}" for name in cluster.get_machine_names()[:4]]
    cluster.start_cluster("--no-wait", *machine_options)
    deadline = time.monotonic() + 45
    while time.monotonic() < deadline:
        result = cluster.run_command("view", "-H", check=False)
        if result.returncode == 0 and result.stdout == expected:
            return
        time.sleep(1)
    pytest.fail(f"`wait` exited with 0 at {margin=}, and with 3 machines down: {get_error(result)}")


@pytest.mark.parametrize("variant", ["default", "read-only"], indirect=True)
def test_wait_and_drain_end_beside_failed_disk(directory, variant):
    """Regression test for L10 and S9. `wait` and the drain of a machine return although its disk
    has failed.

    One disk of 11 fails every read and write with EIO, while its node keeps running. Its chunks are
    rebuilt elsewhere. The control kills that machine instead. In the variant "read-only" just the
    writes fail.
    """
    with (
        start_disk_fault_cluster(directory, 11) as (cluster, faults),
    ):
        path = generate_batch(directory / "batch.bcf", 100, 300)
        cluster.ingest_batch("batch", path, "--samples-per-tile=4", wait=True)
        machine = "machine-08"
        if IS_CONTROL:
            cluster.kill_machines([machine])
        elif "read-only" in variant:
            faults.set_actions(machine, write=errno.EROFS)
        else:
            faults.set_actions(machine, read=errno.EIO, write=errno.EIO)
        revision, start_time = int(cluster.get_status()["revision"]), time.monotonic()
        wait = cluster.run_command("wait", "--timeout=30", check=False)
        drain = run_query(cluster, "admin", "drain", machine, timeout=30)
        write_count = int(cluster.get_status()["revision"]) - revision
        print(f"{write_count} catalog writes in {time.monotonic() - start_time:.0f} s")
        print(summarize_status(cluster), wait.stderr.strip())
    assert wait.returncode == 0 and drain.exit_code is not None, (
        f"wait exit_code={wait.returncode}, drain exit_code={drain.exit_code}"
    )


READ_ONLY_MACHINE = "machine-08"


def check_commands(cluster: Cluster) -> list[str]:
    violations = []

    def check_command(expected_error: str, *arguments: str) -> None:
        result = run_query(cluster, *arguments, timeout=60)
        expected_error = "" if IS_CONTROL else expected_error
        if result.exit_code != bool(expected_error) or expected_error not in result.stderr:
            violations.append(f"{arguments}: exit_code={result.exit_code} {result.stderr}")

    def remount_disk(mode: str) -> None:
        mount_point = cluster.get_machine_directory(READ_ONLY_MACHINE) / "chunks"
        # It fails while a file is open for writing.
        command = ("mount", "-o", f"remount,{mode}", mount_point)
        wait_until(lambda: run_program(*command, check=False).returncode == 0)

    remount_disk("rw" if IS_CONTROL else "ro")
    check_command("refuses deletions", "admin", "drain", READ_ONLY_MACHINE)
    check_command("", "wait")
    for withdrawal in ([f"S{index:07}" for index in range(0, 40, 2)], ["--batch=batch"]):
        old_chunks = list_chunks(cluster)
        cluster.run_command("withdraw", "--yes", *withdrawal)
        check_command(f"cannot finish on machines=[{READ_ONLY_MACHINE}]", "wait")
        holders = sorted({chunk.machine for chunk in old_chunks if chunk.path.exists()})
        erasure = cluster.get_status()["erasure"]
        if holders != erasure["pending_machines"] or erasure["has_erased_cells"] != IS_CONTROL:
            violations.append(f"{holders=} {erasure=}")
    remount_disk("rw")
    check_command("", "admin", "drain", READ_ONLY_MACHINE)
    if list_chunks(cluster) or not cluster.get_status()["erasure"]["has_erased_cells"]:
        violations.append("the erasure has not finished on the writable disk")
    return violations


@pytest.mark.mount_namespace
def test_wait_and_drain_end_beside_read_only_disk(directory):
    """Regression test for S9. `wait` and `admin drain` end beside a read-only disk, with a true
    exit code.

    A disk of a running node is remounted read-only. Its machine's drain must fail by name, since
    the chunks stay. `wait` must succeed while they are mere surplus copies, and fail by name once
    they hold withdrawn cells. When the disk is writable again, they are deleted. The control leaves
    it writable.
    """
    mount_point = directory / "cluster" / "machines" / READ_ONLY_MACHINE / "chunks"
    mount_point.mkdir(parents=True)
    run_program("mount", "-t", "tmpfs", "tmpfs", mount_point)
    try:
        with Cluster(directory / "cluster", 9) as cluster:
            path = generate_batch(directory / "batch.bcf", 40, 300)
            cluster.ingest_batch("batch", path, "--samples-per-tile=4", wait=True)
            violations = check_commands(cluster)
    finally:
        run_program("umount", "--lazy", mount_point)
    assert not violations, "; ".join(violations)


QUERY = ("view", "--threads", 2)


def test_repair_avoids_unreadable_disk(directory):
    """Regression test for L10. After `wait`, every chunk is intact and `margin` losses are safe.

    One disk fails every read with EIO, and still accepts writes. `admin scrub` reports all its
    chunks. The repair writes them to the same disk, and `wait` returns. The test then destroys as
    many machines as `margin` allows. In the control the disk fails writes too, so the repair avoids
    it.
    """
    machine = "machine-09"
    with (
        start_disk_fault_cluster(directory, 10) as (cluster, faults),
    ):
        input_path = generate_batch(directory / "batch.bcf", 400, 6000)
        # The margin of such a batch is 3, so the losses below keep the catalog's quorum.
        cluster.ingest_batch(
            "batch", input_path, "--position-fields", "GT", "--samples-per-tile", 32, wait=True
        )
        expected = run_query(cluster, *QUERY)
        assert expected.exit_code == 0, expected
        faults.set_actions(machine, read=errno.EIO, write=errno.EIO if IS_CONTROL else 0)
        for _ in range(3):
            print("scrub:", cluster.run_command("admin", "scrub", check=False).stdout.strip())
            wait_result = cluster.run_command("wait", "--timeout", 20, check=False)
            status = summarize_status(cluster)
            print(f"wait exit_code={wait_result.returncode}:", status)
        if faults.get_hit_count() == 0:
            raise TriggerError("no read reached the faulty disk")

        primaries = [
            chunk for chunk in list_chunks(cluster) if not (chunk.is_secondary or chunk.is_sparse)
        ]
        stripe = max(
            primaries, key=lambda chunk: (chunk.machine == machine, chunk.path.stat().st_size)
        ).stripe
        members = sorted(
            (chunk for chunk in primaries if chunk.stripe == stripe and chunk.machine != machine),
            key=lambda chunk: chunk.slot_index,
        )
        victims = [chunk.machine for chunk in members[: min(3, int(status["margin"]))]]
        cluster.wipe_machines(victims)
        result = run_query(cluster, *QUERY, timeout=90)
    description = (
        f"wait exit_code={wait_result.returncode} margin={status['margin']}; after "
        f"{len(victims)} losses "
        f"exit_code={result.exit_code} {result.stderr[:200]}"
    )
    assert (result.exit_code, result.digest) == (0, expected.digest), description


@pytest.mark.parametrize("variant", ["default", "refused-marker"], indirect=True)
def test_restart_remembers_detected_damage(directory, variant):
    """Regression test for L9. After `wait`, every chunk is intact and `margin` losses are safe.

    `admin scrub` finds a zeroed page during a maintenance pause. The node restarts before the
    resume, and lists the chunk as intact again. The test then destroys as many machines as `margin`
    allows. The control leaves out the restart. In the variant "refused-marker" the disk fails
    writes until then, and the whole cluster restarts.
    """
    refuses_marker = "refused-marker" in variant
    with (
        start_disk_fault_cluster(directory, 10) as (cluster, faults),
    ):
        input_path = generate_batch(directory / "batch.bcf", 200, 4000)
        # The margin of such a batch is 3, so the losses below keep the catalog's quorum.
        cluster.ingest_batch("batch", input_path, "--position-fields", "GT", wait=True)
        expected = run_query(cluster, *QUERY)
        assert expected.exit_code == 0, expected
        primaries = [
            chunk for chunk in list_chunks(cluster) if not (chunk.is_secondary or chunk.is_sparse)
        ]
        stripe = max(primaries, key=lambda chunk: chunk.path.stat().st_size).stripe
        members = sorted(
            (chunk for chunk in primaries if chunk.stripe == stripe),
            key=lambda chunk: chunk.slot_index,
        )
        damaged = max(members[:-3], key=lambda chunk: chunk.path.stat().st_size)

        cluster.run_command("admin", "pause-maintenance")
        with open(damaged.path, "r+b") as file:
            file.seek(damaged.path.stat().st_size // 2 // 4096 * 4096)
            file.write(bytes(4096))
        if refuses_marker:
            faults.set_actions(damaged.machine, write=errno.EROFS)
        print("scrub:", cluster.run_command("admin", "scrub").stdout.strip())
        status = summarize_status(cluster)
        print("after the scrub:", status)
        if int(status["corrupt_chunk_count"]) != 1:
            raise TriggerError(f"the scrub did not report the damage: {status}")
        if not IS_CONTROL:
            cluster.kill_machines(
                cluster.get_machine_names() if refuses_marker else [damaged.machine]
            )
        faults.clear_actions()
        if refuses_marker:
            # The shim fails only the marker's fsync, so its directory entry was never durable.
            damaged.path.with_suffix(".chunk.damaged").unlink(missing_ok=True)
        if not IS_CONTROL:
            cluster.start_cluster()
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks(timeout=60)
        status = summarize_status(cluster)
        print("after wait:", status)

        victims = [chunk.machine for chunk in members[::-1][: min(3, int(status["margin"]))]]
        cluster.wipe_machines(victims)
        result = run_query(cluster, *QUERY, timeout=90)
    description = (
        f"wait returned with margin={status['margin']}; after {len(victims)} losses "
        f"exit_code={result.exit_code} {result.stderr[:260]}"
    )
    assert (result.exit_code, result.digest) == (0, expected.digest), description
