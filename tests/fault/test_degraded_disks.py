"""Disks that return wrong bytes, fail slowly or refuse writes, while their nodes keep running."""

import os
import random
import signal

import corruption
import pytest
from faulty_cluster import get_machine_name
from shim_control import MachineShim

from harness import get_program_path, wait_until
from harness.batch_inputs import generate_batch
from harness.chunk_files import list_chunks
from harness.servers import find_log_lines, signal_servers
from harness.small_vcf import write_small_vcf

SPILLING_OPTIONS = {"build_memory_bytes": 4096}


@pytest.fixture
def start_shim_cluster(start_cluster, directory):
    """A function that returns a cluster, and the controls of its machines by name."""
    controls = {
        name: MachineShim(directory / "faults" / name, 0).control
        for name in map(get_machine_name, range(10))
    }
    environment = {
        "LD_PRELOAD": str(get_program_path("libfidelis_fault_shim.so")),
        "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
        "FIDELIS_FAULT_DIRECTORY": str(directory / "faults"),
    }
    yield lambda **options: (start_cluster(environment=environment, **options), controls)
    for control in controls.values():
        for name, _ in control._fields_:
            if name != "group_id":
                getattr(control, name).value = 0


def read_payload(path):
    """Returns the pages without their checksums, for a trailer of one page."""
    content = path.read_bytes()[: -corruption.PAGE_BYTES]
    offsets = range(0, len(content), corruption.PAGE_BYTES)
    return b"".join(content[offset : offset + corruption.PAGE_PAYLOAD_BYTES] for offset in offsets)


def find_largest_chunk(cluster, is_sparse):
    chunks = [c for c in list_chunks(cluster) if c.is_sparse == is_sparse and not c.is_secondary]
    return max(chunks, key=lambda chunk: (chunk.path.stat().st_size, -chunk.slot_index))


def test_unchecked_wrong_parity_fails_no_scan_and_is_repaired(start_cluster, directory):
    """Regression test for H119. The decode has no spare chunk, as when the others are slow."""
    cluster = start_cluster()
    cluster.ingest_batch("a", generate_batch(directory / "a.bcf", 100, 300), wait=True)
    expected_records = cluster.view_records()
    cluster.run_command("admin", "pause-maintenance")
    stripe = find_largest_chunk(cluster, is_sparse=False).stripe

    def list_primaries():
        chunks = list_chunks(cluster)
        return {c.slot_index: c for c in chunks if c.stripe == stripe and not c.is_secondary}

    primaries = list_primaries()
    payload = read_payload(primaries[1].path)
    for page_index in range(2, len(payload) // corruption.PAGE_PAYLOAD_BYTES - 1):
        corruption.forge_page(primaries[1].path, page_index)
    assert read_payload(primaries[1].path) != payload
    cluster.kill_machines([primaries[slot_index].machine for slot_index in (0, 2, 3)])
    assert cluster.view_records("--layout=sample") == expected_records
    cluster.start_cluster()
    cluster.run_command("admin", "resume-maintenance")
    wait_until(lambda: cluster.get_status()["repair"]["repaired_parity"]["chunk_count"] != 0)
    cluster.wait_for_chunks()
    assert read_payload(list_primaries()[1].path) == payload


def write_large_cells(path):
    """Each site has one carrier, and 24 cells of random text."""
    generator = random.Random(1)
    samples = [f"S{index}" for index in range(128)]
    lines = [
        "##fileformat=VCFv4.2",
        "##contig=<ID=chr1,length=1000000>",
        '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">',
        '##FORMAT=<ID=XT,Number=1,Type=String,Description="Text">',
        "\t".join(["#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT", *samples]),
    ]
    for position in range(1, 2001):
        cells = ["0/0:."] * len(samples)
        for rank, index in enumerate(generator.sample(range(len(samples)), 24)):
            cells[index] = f"0/{int(rank == 0)}:{generator.randbytes(700).hex()}"
        lines.append("\t".join([f"chr1\t{position}\t.\tA\tG\t.\t.\t.\tGT:XT", *cells]))
    path.write_text("\n".join(lines) + "\n")
    return path


def test_sparse_build_stores_no_wrong_bit_of_a_temporary_file(start_shim_cluster, directory):
    """Regression test for D75. Only a merge of over 1 MiB reads its pages back."""
    cluster, controls = start_shim_cluster(node_options=SPILLING_OPTIONS)
    path = write_large_cells(directory / "a.vcf")
    cluster.ingest_batch("a", "--samples-per-tile=8", "--extent-size=1M", path, wait=True)
    expected_payload = read_payload(find_largest_chunk(cluster, is_sparse=True).path)
    # The reads of a tile and of the finished chunk are larger.
    for control in controls.values():
        control.corrupt_spill_read_bytes.value = 1_300_000
    find_largest_chunk(cluster, is_sparse=True).path.unlink()
    cluster.wait_for_chunks()
    assert any(control.corrupt_spill_read_bytes.hit_count for control in controls.values())
    assert read_payload(find_largest_chunk(cluster, is_sparse=True).path) == expected_payload


def test_sparse_chunk_is_built_from_a_full_disk(start_shim_cluster, directory):
    """Regression test for H131."""
    cluster, controls = start_shim_cluster(machine_count=9, node_options=SPILLING_OPTIONS)
    path = generate_batch(directory / "a.bcf", 256, 3000)
    cluster.ingest_batch("a", "--position-fields=GT", path, wait=True)
    tile = find_largest_chunk(cluster, is_sparse=False)
    chunks = [chunk for chunk in list_chunks(cluster) if chunk.stripe == tile.stripe]
    tile = max((c for c in chunks if c.slot_index < 2), key=lambda c: c.path.stat().st_size)
    sparse_path = find_largest_chunk(cluster, is_sparse=True).path
    expected_payload = read_payload(sparse_path)
    chunk_count = len(list_chunks(cluster))
    controls[tile.machine].full_disk.value = 1
    sparse_path.unlink()
    # The count of missing chunks is also 0 before the loss is noticed.
    wait_until(lambda: len(list_chunks(cluster)) == chunk_count)
    wait_until(lambda: cluster.get_status()["missing_chunk_count"] == 0)
    assert controls[tile.machine].full_disk.hit_count != 0
    assert read_payload(find_largest_chunk(cluster, is_sparse=True).path) == expected_payload


def test_node_starts_on_a_read_only_disk_with_leftover_files(start_shim_cluster, directory):
    """Regression test for H132."""
    cluster, controls = start_shim_cluster(machine_count=8)
    path = generate_batch(directory / "a.bcf", 20, 30)
    cluster.ingest_batch("a", "--samples-per-tile=1", path, wait=True)
    cluster.run_command("withdraw", "--yes", "S0000000")
    cluster.wait_for_chunks()
    cluster.run_command("admin", "pause-maintenance")
    chunk = max(list_chunks(cluster), key=lambda chunk: (chunk.machine, chunk.generation))
    cluster.wait_for_exit(signal_servers(cluster, [chunk.machine], ["node-*"], signal.SIGKILL))
    prefix = chunk.path.stem.rpartition("-")[0]
    paths = [
        chunk.path.with_name(prefix + end) for end in ("-7.partial", "-0.chunk", "-9.chunk.damaged")
    ]
    for path in paths:
        path.write_bytes(chunk.path.read_bytes())
    # ext4 also fails each fsync after an error.
    controls[chunk.machine].read_only_disk.value = controls[chunk.machine].failed_fsync.value = 1
    cluster.start_cluster("--no-wait")
    wait_until(lambda: cluster.get_status()["live_machine_count"] == 8)
    assert cluster.get_status()["missing_chunk_count"] == 0
    controls[chunk.machine].read_only_disk.value = controls[chunk.machine].failed_fsync.value = 0
    wait_until(lambda: cluster.get_status() and not paths[1].exists())


def test_ingest_tries_one_disk_of_a_machine_whose_writes_fail_slowly(start_shim_cluster, directory):
    """Regression test for H128."""
    cluster, controls = start_shim_cluster(nodes_per_machine=4)
    path = write_small_vcf(directory / "a.vcf", [f"a{index}" for index in range(200)])
    cluster.ingest_batch("a", "--samples-per-tile=2", path, wait=True)
    cluster.run_command("admin", "pause-maintenance")
    # Placement prefers the empty disks of a new machine.
    cluster.machine_count = 8
    cluster.start_cluster()
    controls["machine-07"].failure_delay_milliseconds.value = 1000
    controls["machine-07"].read_only_disk.value = 1
    path = write_small_vcf(directory / "b.vcf", ["b"])
    lines = cluster.run_command("ingest", "--batch=b", path).stderr.splitlines()
    failures = [line.split("placing ")[1].split()[0] for line in lines if "placing " in line]
    assert failures and len(failures) == len(set(failures))


def test_commands_succeed_beside_a_machine_whose_writes_fail_slowly(start_shim_cluster, directory):
    """Regression test for H128 and H163. Trying each of its disks takes longer than a request."""
    cluster, controls = start_shim_cluster(nodes_per_machine=8)
    cluster.ingest_batch("a", write_small_vcf(directory / "a.vcf", ["A", "B"]), wait=True)
    controls["machine-06"].failure_delay_milliseconds.value = 4500
    controls["machine-06"].read_only_disk.value = 1
    cluster.run_command("freeze", "create", "first")
    cluster.ingest_batch("b", write_small_vcf(directory / "b.vcf", ["C"]))
    assert cluster.run_command("admin", "list-damage").stdout == ""


def test_ingest_continues_beside_a_machine_whose_stat_hangs(start_shim_cluster, directory):
    """Regression test for H129."""
    cluster, controls = start_shim_cluster(machine_count=8)
    path = generate_batch(directory / "a.bcf", 40, 20)
    controls["machine-07"].hung_stat.value = 1
    cluster.run_command("ingest", "--batch=a", "--samples-per-tile=1", path, timeout=100)
    wait_until(lambda: find_log_lines(cluster, "disk is stalled: operation=stat"))


def test_wait_returns_beside_a_disk_whose_reads_fail_slowly(start_shim_cluster, directory):
    """Regression test for H130. Probing all chunks of that disk takes over 3 minutes."""
    cluster, controls = start_shim_cluster(machine_count=9)
    path = generate_batch(directory / "a.bcf", 300, 10)
    cluster.ingest_batch("a", "--samples-per-tile=1", path, wait=True)
    assert sum(chunk.machine == "machine-08" for chunk in list_chunks(cluster)) > 70
    control = controls["machine-08"]
    control.failure_delay_milliseconds.value, control.failed_read.value = 2500, 1
    wait_until(lambda: cluster.get_status()["live_machine_count"] == 8)
    cluster.wait_for_chunks(timeout=100)
    cluster.run_command("admin", "check-stop", "machine-08")
    assert "skipped 1 nodes" in cluster.run_command("admin", "scrub").stdout
    control.failed_read.value = 0
    wait_until(lambda: cluster.get_status()["live_machine_count"] == 9)
