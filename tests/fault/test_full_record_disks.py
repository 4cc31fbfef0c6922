"""Event records on a disk that accepts no write."""

from shim_control import MachineShim

from harness import Cluster, get_program_path
from harness.small_vcf import write_small_vcf


def test_erasure_of_a_manifest_needs_no_space(directory):
    """Regression test for H158."""
    shims = [MachineShim(directory / "faults" / f"machine-{index:02}", 0) for index in range(8)]
    environment = {
        "LD_PRELOAD": str(get_program_path("libfidelis_fault_shim.so")),
        "FIDELIS_FAULT_DIRECTORY": str(directory / "faults"),
    }
    with Cluster(directory / "cluster", len(shims), environment=environment) as cluster:
        cluster.ingest_batch("a", write_small_vcf(directory / "a.vcf", ["A"]), wait=True)
        record_path = max(cluster.directory.glob("machines/*/chunks/*/records/event.*.record"))
        content = record_path.read_bytes()
        shims[int(record_path.parents[3].name[-2:])].control.full_disk.value = 1
        cluster.run_command("withdraw", "--yes", "--batch", "a")
        cluster.wait_for_chunks(60)
        assert cluster.get_status()["erasure"]["is_complete"]
        assert not record_path.exists() or record_path.read_bytes() != content
