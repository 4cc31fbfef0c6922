"""Event records on a disk that accepts no write."""

import contextlib

from shim_control import MachineShim

from harness import Cluster, get_program_path, wait_until
from harness.backups import list_samples
from harness.catalog_faults import lose_and_recover_catalog
from harness.forced_recoveries import list_last_event_records
from harness.small_vcf import write_small_vcf


def make_shims(directory):
    """Returns those of 8 machines, and the environment that loads them."""
    shims = [MachineShim(directory / "faults" / f"machine-{index:02}", 0) for index in range(8)]
    environment = {
        "LD_PRELOAD": str(get_program_path("libfidelis_fault_shim.so")),
        "FIDELIS_FAULT_DIRECTORY": str(directory / "faults"),
    }
    return shims, environment


def test_erasure_of_a_manifest_needs_no_space(directory):
    """Regression test for H158."""
    shims, environment = make_shims(directory)
    with Cluster(directory / "cluster", len(shims), environment=environment) as cluster:
        cluster.ingest_batch("a", write_small_vcf(directory / "a.vcf", ["A"]), wait=True)
        record_path = max(cluster.directory.glob("machines/*/chunks/*/records/event.*.record"))
        content = record_path.read_bytes()
        shims[int(record_path.parents[3].name[-2:])].control.full_disk.value = 1
        cluster.run_command("withdraw", "--yes", "--batch", "a")
        cluster.wait_for_chunks(60)
        assert cluster.get_status()["erasure"]["is_complete"]
        assert not record_path.exists() or record_path.read_bytes() != content


def test_erasure_on_full_disks_keeps_six_copies_of_a_record(directory):
    """Regression test for D104."""
    shims, environment = make_shims(directory)
    options = {"maintenance.erasure_delay_seconds": 5}
    with Cluster(
        directory / "cluster", len(shims), environment=environment, coordinator_options=options
    ) as cluster:
        cluster.ingest_batch("a", write_small_vcf(directory / "a.vcf", ["A"]), wait=True)
        paths = list_last_event_records(cluster)
        cluster.ingest_batch("b", write_small_vcf(directory / "b.vcf", ["B"]), wait=True)
        content = paths[0].read_bytes()
        cluster.run_command("withdraw", "--yes", "--batch", "a")
        for shim in shims:
            shim.control.full_disk.value = 1

        def count_refusals():
            logs = cluster.directory.glob("logs/*.coordinator.log")
            return sum(log.read_text().count("cannot delete attempt_id") for log in logs)

        def has_content(path):
            with contextlib.suppress(FileNotFoundError):
                return path.read_bytes() == content
            return False

        wait_until(lambda: count_refusals() >= 3 or not any(map(has_content, paths)), timeout=120)
        assert sum(path.exists() for path in paths) >= 6
        for shim in shims:
            shim.control.full_disk.value = 0
        lose_and_recover_catalog(cluster)
        cluster.wait_for_chunks()
        assert cluster.get_status()["erasure"]["is_complete"]
        assert list_samples(cluster) == ["B"]
