"""Queries stay within 1.25 times a low memory limit, and return what they do at a high one."""

import json
import random
import re
import sys
from pathlib import Path

import pytest

from harness import Cohort, run_program
from harness.literal_batches import COMMON_KEYS, LiteralBatches

HIGH_LIMIT_MIB = 16 << 10

# The peak RSS of a child includes that of its parent at the fork, so a small parent starts it.
COMMAND_SCRIPT = """
import hashlib, os, subprocess, sys
process = subprocess.Popen(sys.argv[1:], stdout=subprocess.PIPE)
digest = hashlib.file_digest(process.stdout, "sha256").hexdigest()
_, status, usage = os.wait4(process.pid, 0)
assert status == 0
print(digest, usage.ru_maxrss >> 10)
"""

# The digest covers the values without their padding, which depends on the blocks.
ARRAY_SCRIPT = """
import hashlib, re, sys
import fidelis

def read_peak_mib():
    return int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1]) >> 10

client = fidelis.connect(thread_count=2)
start_mib = read_peak_mib()
digests = {name: hashlib.sha256() for name in sys.argv[2:]}
for block in eval(sys.argv[1]):
    for name, digest in digests.items():
        digest.update(block[name][block[name] != -2].tobytes())
print(",".join(digest.hexdigest() for digest in digests.values()), read_peak_mib() - start_mib)
"""

CALLS_SCRIPT = """
import re, sys
import fidelis.arrow

def read_peak_mib():
    return int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1]) >> 10

client = fidelis.connect(thread_count=32)
start_mib = read_peak_mib()
reader = client.calls(memory_limit_bytes=int(sys.argv[1]) << 20)
print(sum(block.num_rows for block in reader), read_peak_mib() - start_mib)
"""


def run_script(cluster, script, *arguments):
    """Returns the digest of the result, and the peak RSS in MiB."""
    result = run_program(sys.executable, "-c", script, *arguments, env=cluster.environment)
    digest, peak_mib = result.stdout.split()
    return digest, int(peak_mib)


def measure_command(cluster, limit_mib, *arguments):
    limit = f"--memory-limit={limit_mib}M"
    return run_script(cluster, COMMAND_SCRIPT, cluster.program_path, *arguments, limit)


def check_command(cluster, limit_mib, *arguments, expected_digest=None):
    digest, peak_mib = measure_command(cluster, limit_mib, *arguments)
    print(f"{arguments}: {limit_mib=} {peak_mib=}")
    assert peak_mib <= 1.25 * limit_mib
    assert digest == (expected_digest or measure_command(cluster, HIGH_LIMIT_MIB, *arguments)[0])


def check_least_limit(cluster, *arguments):
    """Checks the command at 64M, or at the limit that its refusal names."""
    message = cluster.run_command(*arguments, "--memory-limit=64M", check=False).stderr
    match = re.search(r"at least --memory-limit (\d+)M", message)
    check_command(cluster, int(match[1]) if match else 64, *arguments)


def draw_rows(cells, sample_count, row_count=97):
    generator = random.Random(1)
    return [" ".join(generator.choices(cells, k=sample_count)) for _ in range(row_count)]


@pytest.fixture(scope="module")
def store(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def batches(store, tmp_path):
    batches = LiteralBatches(store, tmp_path)
    yield batches
    batches.withdraw_batches()


def test_node_bounds_the_group_tallies_of_multiallelic_sites(cluster, tmp_path):
    batches = LiteralBatches(cluster, tmp_path)
    cells = ["1/2 3/0 3/2 0/1"] * 6000
    cells[4321] = "1/2 3/0 2/2 0/1"
    batches.add_batch([f"{index + 1} A C,G,T . . GT {row}" for index, row in enumerate(cells)])
    path = tmp_path / "groups.tsv"
    path.write_text("".join(f"{batches.names[0]}-{index % 4}\tG{index}\n" for index in range(1024)))
    rows, _ = batches.run_query("count", "--groups", path, "--max-af=0.2", "--memory-limit=64G")
    assert [row[1:4] for row in rows] == [["4322", "A", "T"]] * 1024
    for machine in cluster.get_machine_names():
        for process_id in cluster.get_process_ids(machine, "node*"):
            status = Path(f"/proc/{process_id}/status").read_text()
            assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10 < 400


def test_count_of_many_gvcfs(batches, tmp_path):
    for batch_index in range(20):
        records = []
        for position in range(batch_index + 1, 140_000, 20):
            records.append(f"{position} A C . . GT 0/1")
            call = "0/0" if position % 7 else "./."
            records.append(f"{position + 1} A <*> . END={position + 19} GT {call}")
        batches.add_batch(records)
    check_command(batches.cluster, 160, "count")
    path = tmp_path / "groups.tsv"
    path.write_text(
        "".join(f"{name}-0\tG{index % 2}\n" for index, name in enumerate(batches.names))
    )
    check_command(batches.cluster, 160, "count", "--groups", path, "--carriers")


def test_view_of_several_batches_whose_later_sites_are_annotated(batches):
    def make_record(position):
        info = f"CSQ={f'C|ENST{position:09},' * 400}" if position > 5000 else "."
        return f"{position} A C . {info} GT 0/{position % 3 // 2}"

    for _ in range(3):
        records = list(map(make_record, range(1, 18_000)))
        batches.add_batch(records, keys=[*COMMON_KEYS, "INFO CSQ . String"])
    for options in [(), ("-r", "chr1:6000-9000,chr1:9500-15000"), ("--batch", batches.names[0])]:
        check_command(batches.cluster, 128, "view", "-H", "--threads=4", *options)


def test_view_of_batches_whose_annotations_do_not_compress(batches):
    generator = random.Random(1)
    # Every 97th record is a deletion that overlaps the next 30, and so the edges of pages.
    records = [
        f"{position} {'A' * (300 if position % 97 == 1 else 1)} C ."
        f" CSQ={generator.randbytes(1500).hex()} GT 0/{position % 3 // 2}"
        for position in range(1, 90_000, 10)
    ]
    for _ in range(12):
        batches.add_batch(records, keys=[*COMMON_KEYS, "INFO CSQ . String"])
    short_regions = ",".join(f"chr1:{start}-{start + 40}" for start in range(1000, 90_000, 3880))
    for regions in ["chr1:1000-70000", short_regions, "chr1"]:
        check_command(batches.cluster, 128, "view", "-H", "--threads=2", "-r", regions)


def test_count_of_many_tiles(cluster, tmp_path):
    cohort = Cohort(samples_per_batch=12_000, site_count=24_000, profile="gt")
    path = cohort.write_batch(tmp_path, index=False)
    cluster.ingest_batch("a", "--samples-per-tile=8", "--threads=4", path, wait=True)
    check_command(cluster, 64, "count")


def test_count_by_group_holds_the_least_limit_that_it_names(batches, tmp_path):
    sample_count = 300_000
    batches.add_batch([f"{index + 1} A C . . GT" + " 0/1" * sample_count for index in range(3)])
    path = tmp_path / "groups.tsv"
    path.write_text(
        "".join(f"{batches.names[0]}-{index}\tG{index % 5}\n" for index in range(sample_count))
    )
    check_least_limit(batches.cluster, "count", "--groups", path)


def test_calls_of_a_client_with_many_threads(batches):
    rows = draw_rows(["0/0:30:99"] * 5 + ["0/1:22:45"], 55_000, row_count=20)
    records = [f"{index + 1} A C . . GT:DP:GQ {rows[index % 20]}" for index in range(600)]
    batches.add_batch(records, keys=[*COMMON_KEYS, "FORMAT DP 1 Integer", "FORMAT GQ 1 Integer"])
    row_count, growth_mib = run_script(batches.cluster, CALLS_SCRIPT, 72)
    print(f"{growth_mib=}")
    assert int(row_count) == 30 * sum(row.count("0/1") for row in rows)
    assert growth_mib <= 1.25 * 72


def test_view_of_many_annotated_batches(batches):
    records = [f"{index + 1} A C . CSQ={f'C|ENST{index:09},' * 250} GT 0/1" for index in range(900)]
    for _ in range(40):
        batches.add_batch(records, keys=[*COMMON_KEYS, "INFO CSQ . String"])
    check_command(batches.cluster, 64, "view", "-H")


def test_view_of_many_batches_holds_the_least_limit_that_it_names(cluster, tmp_path):
    cohort = Cohort(samples_per_batch=4, site_count=10_000)
    for index in range(60):
        path = cohort.write_batch(tmp_path, index, index=False)
        cluster.ingest_batch(f"b{index}", "--threads=2", path)
    cluster.wait_for_chunks()
    check_least_limit(cluster, "view", "-H", "--threads=2")


def test_wide_view_of_sample_major_chunks_and_parity(cluster, tmp_path):
    path = Cohort(samples_per_batch=12_000, site_count=5000, gene_count=1).write_batch(
        tmp_path, index=False
    )
    cluster.ingest_batch("batch", path, wait=True)
    cluster.run_command("admin", "pause-maintenance")
    stats_path = tmp_path / "stats.json"
    arguments = ("view", "-Ou", "--threads=2", f"--stats={stats_path}")
    digest, _ = measure_command(cluster, HIGH_LIMIT_MIB, *arguments)
    check_command(cluster, 96, *arguments, expected_digest=digest)
    cluster.kill_machines(cluster.get_machine_names()[-3:])
    check_command(cluster, 96, *arguments, expected_digest=digest)
    # Some tiles then hold their units, and decode parity in parts.
    check_command(cluster, 320, *arguments, "--layout=sample", expected_digest=digest)
    assert json.loads(stats_path.read_text())["parity_read_count"] > 0


def test_split_view_of_long_variants(batches):
    rows = draw_rows(["0/0"] * 9 + ["0/1"], 4000)
    alleles = ["<INV> . END=9000000"] + ["G . ."] * 199
    batches.add_batch(
        [f"{index + 1} A {alleles[index % 200]} GT {rows[index % 97]}" for index in range(12_000)]
    )
    check_command(batches.cluster, 64, "view", "-Ou", "--threads=2", "--split-alleles")


@pytest.mark.parametrize("sample_count", [3, 9])
def test_long_block_keeps_its_calls_after_its_slab(batches, sample_count):
    calls = ["0/0", "./.", "0"] * (sample_count // 3)
    variant = "A G . . GT" + " 0/1" * sample_count
    records = [f"{position} {variant}" for position in range(2, 160_000, 2)]
    records[5] = "12 A <*> . END=200000 GT " + " ".join(calls)
    batches.add_batch(records)
    batches.add_batch([f"{position} A C . . GT 1/1" for position in (13, 80_001, 159_001)])
    rows = batches.view_cells("--memory-limit=16M", "--threads=2", "--unlisted=missing")
    assert [row.split()[2:] for row in rows if row.split()[1] == "C"] == [[*calls, "1/1"]] * 3


def test_split_view_of_many_alleles_after_biallelic_sites(batches):
    rows = draw_rows(["0/0", "0/1"], 1000)
    alternates = ",".join("A" + "CT" * count for count in range(1, 61))
    batches.add_batch(
        [
            f"{10 * index + 1} A {'G' if index < 3000 else alternates} . . GT {rows[index % 97]}"
            for index in range(4000)
        ]
    )
    check_command(batches.cluster, 64, "view", "-H", "--threads=2", "--split-alleles")


@pytest.mark.parametrize("batch_count", [1, 2])
def test_scan_of_padded_arrays(batches, batch_count):
    rows = draw_rows(["0/0:0,30,90", "0/1:30,0,90"], 200)
    alternates = ",".join("A" + "CA" * count for count in range(1, 30))
    wide_row = " ".join(["0/0:0" + ",90" * 464] * 200)
    records = [f"{index + 1} A G . . GT:PL {rows[index % 97]}" for index in range(5000)]
    for index in range(100, 5000, 400):
        records[index] = f"{index + 1} A {alternates} . . GT:PL {wide_row}"
    for _ in range(batch_count):
        batches.add_batch(records, keys=[*COMMON_KEYS, "FORMAT PL G Integer"])
    (digest, growth_mib), (expected_digest, _) = (
        run_script(
            batches.cluster,
            ARRAY_SCRIPT,
            f"client.scan(memory_limit_bytes={limit_mib << 20})",
            "variant_position",
            "call_PL",
        )
        for limit_mib in (128, HIGH_LIMIT_MIB)
    )
    assert growth_mib <= 128
    assert digest == expected_digest


@pytest.mark.parametrize("batch_count", [1, 2])
def test_read_releases_rejected_rows(batches, batch_count):
    rows = draw_rows(["0/0", "0/1", "./."], 4000)
    reference_row = " ".join(["0/0"] * 4000)
    records = [
        f"{index + 1} A G . . GT {reference_row if index % 50 else rows[index % 97]}"
        for index in range(12_000 // batch_count)
    ]
    for _ in range(batch_count):
        batches.add_batch(records)
    options = f"non_reference=True, memory_limit_bytes={64 << 20}"
    (digest, growth_mib), (expected_digest, _) = (
        run_script(batches.cluster, ARRAY_SCRIPT, blocks, "variant_position", "call_genotype")
        for blocks in (f"[client.read({options})]", f"client.scan({options})")
    )
    assert growth_mib <= 64
    assert digest == expected_digest
