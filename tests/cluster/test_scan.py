"""Both scan directions on real processes: layouts, lag, failed machines and corruption."""

import json
import signal
import subprocess

import pytest

from harness import Cohort, read_bcftools_records, split_records
from harness.private_records import omit_private_records
from harness.scan_stats import disable_failover

COHORT = Cohort(samples_per_batch=48, site_count=20_000)
GEOMETRY = ("--samples-per-tile=16", "--extent-size=8K")
MACHINE_COUNT = 10
GENE = "chr17:43000000-43200000"
SAMPLE_GROUP = COHORT.get_sample_names()[16:32]
SAMPLE = SAMPLE_GROUP[4]
# Small enough that most of a scan is still to be read when its first rows appear.
SMALL_BUFFERS = ("--memory-limit=128KiB", "--threads=2")
SELECTIONS = {"region": ("-r", GENE), "sample": ("-s", SAMPLE), "matrix": ()}


class Store:
    """A cluster with one batch, and bcftools' answers for it."""

    def __init__(self, cluster, path, expected):
        self.cluster = cluster
        self.path = path
        self.expected = expected
        self.stats_path = cluster.directory / "stats.json"

    def check_scan(self, selection, *options):
        """Compares a scan with bcftools, and returns its statistics."""
        arguments = (*SELECTIONS[selection], *options, "--stats", self.stats_path)
        assert_same_records(self.cluster.view_records(*arguments), self.expected[selection])
        return json.loads(self.stats_path.read_text())

    def check_unhedged_scan(self, selection, *options):
        with disable_failover(self.cluster):
            return self.check_scan(selection, *options)

    def check_interrupted_scan(self, selection, inject_fault):
        """As check_scan, with `inject_fault` called after the first rows."""
        arguments = (*SELECTIONS[selection], "--stats", self.stats_path)
        result = run_interrupted_view(self.cluster, arguments, inject_fault)
        assert result.returncode == 0, result.stderr
        assert_same_records(split_records(result.stdout), self.expected[selection])
        return json.loads(self.stats_path.read_text())

    def find_busiest_machines(self, selection):
        """The machines that serve the most cells of `selection`."""
        if selection == "sample":
            # One sample's cells are smaller than the site columns, which either copy may serve.
            arguments = ("-s", ",".join(SAMPLE_GROUP), "--layout=sample")
            self.cluster.view_records(*arguments, "--stats", self.stats_path)
            stats = json.loads(self.stats_path.read_text())
        else:
            stats = self.check_scan(selection)
        nodes = sorted(stats["nodes"], key=lambda node: -node["bytes_read"])
        return [node["machine"] for node in nodes[:3]]

    def list_chunk_files(self, pattern):
        return sorted(self.cluster.directory.glob(f"machines/*/chunks/**/{pattern}.chunk"))


def run_interrupted_view(cluster, arguments, inject_fault):
    """Calls `inject_fault` while the scan is blocked on its output, after its first rows."""
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with cluster.start_command("view", *arguments, *SMALL_BUFFERS, **pipes) as process:
        first_text = process.stdout.read(20_000)
        inject_fault()
        output, errors = first_text + process.stdout.read(), process.stderr.read()
    return subprocess.CompletedProcess(arguments, process.returncode, output, errors)


def assert_same_records(actual, expected):
    """Reports only the first difference, because pytest's diff of long lists takes minutes."""
    for actual_line, expected_line in zip(actual, expected, strict=False):
        assert actual_line == expected_line
    assert len(actual) == len(expected)


def damage_every_page(path):
    content = bytearray(path.read_bytes())
    for offset in range(100, len(content) - 4096, 4096):
        content[offset] ^= 1
    with path.open("r+b") as file:
        file.write(content)


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    path = COHORT.write_batch(tmp_path_factory.mktemp("input"))
    return path, {name: read_bcftools_records(*flags, path) for name, flags in SELECTIONS.items()}


def start_store(start_cluster, reference, *, is_lagging, ingest_options=()):
    """Maintenance ends up paused, so that a fault stays in place. Nodes cache nothing."""
    cluster = start_cluster(machine_count=MACHINE_COUNT, node_options={"cache_size_bytes": 0})
    if is_lagging:
        cluster.run_command("admin", "pause-maintenance")
    cluster.ingest_batch("first", *GEOMETRY, *ingest_options, reference[0], wait=not is_lagging)
    cluster.run_command("admin", "pause-maintenance")
    return Store(cluster, *reference)


@pytest.fixture(scope="module")
def shared_store(start_module_cluster, reference):
    return start_store(start_module_cluster, reference, is_lagging=False)


@pytest.fixture
def store(shared_store):
    """A settled store. The machines that a test stops run again afterwards."""
    yield shared_store
    cluster = shared_store.cluster
    cluster.signal_machines(cluster.get_machine_names(), signal.SIGCONT)
    cluster.start_cluster()


@pytest.mark.parametrize("selection", SELECTIONS)
def test_both_layouts_return_the_input(shared_store, selection):
    position = shared_store.check_unhedged_scan(selection, "--layout=position")["bytes_read"]
    sample = shared_store.check_unhedged_scan(selection, "--layout=sample")["bytes_read"]
    assert position["position_major"] > position["sample_major"] == 0
    assert sample["sample_major"] > sample["position_major"] == 0


def test_each_direction_reads_its_own_layout(shared_store):
    region = shared_store.check_unhedged_scan("region")["bytes_read"]
    sample = shared_store.check_unhedged_scan("sample")["bytes_read"]
    assert region["position_major"] > 0
    assert sample["sample_major"] > 0


@pytest.mark.parametrize("layout", ["position", "sample"])
@pytest.mark.parametrize("memory_limit", ["256KiB", "4MiB"])
def test_memory_limit_does_not_change_the_answer(shared_store, layout, memory_limit):
    shared_store.check_scan("region", f"--layout={layout}", f"--memory-limit={memory_limit}")


def test_short_windows_do_not_read_their_boundary_pages_again(shared_store):
    # A hedged read from the other layout would change both counts.
    whole = shared_store.check_scan("matrix", "--layout=position")
    windowed = shared_store.check_scan("matrix", "--layout=position", *SMALL_BUFFERS)
    assert windowed["useful_bytes"] == whole["useful_bytes"]
    # A page between two fields is still read twice: by a tile's first window and by its last.
    assert windowed["bytes_read"]["total"] < 1.25 * whole["bytes_read"]["total"]


def test_client_with_the_portable_cipher_gets_the_same_answer(shared_store):
    environment = {**shared_store.cluster.environment, "FIDELIS_SIMD": "baseline"}
    output = shared_store.cluster.run_command("view", env=environment).stdout
    assert_same_records(split_records(output), shared_store.expected["matrix"])


def test_many_intervals_select_each_overlapping_record_once(shared_store, tmp_path):
    regions = tmp_path / "regions.bed"
    rows = [line.split("\t", 2) for line in shared_store.expected["matrix"][1::7]]
    regions.write_text(
        "".join(f"{row[0]}\t{int(row[1]) - 1}\t{int(row[1]) + 20}\n" for row in rows)
    )
    expected = read_bcftools_records("-R", regions, shared_store.path)
    assert len(rows) < len(expected) < len(shared_store.expected["matrix"])
    for layout in ("position", "sample"):
        actual = shared_store.cluster.view_records("-R", regions, f"--layout={layout}")
        assert_same_records(actual, expected)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
@pytest.mark.parametrize("selection", ["matrix", "sample"])
def test_three_machines_fail_during_a_scan(store, selection, signal_number):
    machines = store.find_busiest_machines(selection)
    stats = store.check_interrupted_scan(
        selection, lambda: store.cluster.signal_machines(machines, signal_number)
    )
    assert stats["degraded_read_count"] > 0
    if signal_number == signal.SIGSTOP:
        assert stats["hedged_read_count"] > 0


def test_slow_disk_is_bypassed_by_a_hedged_read(start_cluster, reference):
    store = start_store(start_cluster, reference, is_lagging=False)
    machine = store.find_busiest_machines("region")[0]
    config_path = store.cluster.directory / "config" / machine / "node-0.toml"
    # The node answers keepalives, and takes minutes for the region.
    config_path.write_text("disk_bytes_per_second = 500\n" + config_path.read_text())
    store.cluster.kill_machines([machine])
    store.cluster.start_cluster()
    stats = store.check_scan("region")
    assert stats["hedged_read_count"] > 0
    assert stats["degraded_read_count"] > 0
    store.cluster.kill_machines([machine])


def test_scans_during_the_lag_survive_three_losses(start_cluster, reference):
    store = start_store(start_cluster, reference, is_lagging=True)
    refusal = store.cluster.run_command("view", "--layout=position", check=False)
    assert refusal.returncode != 0
    assert "position-major chunk does not exist" in refusal.stderr

    store.cluster.wipe_machines(store.find_busiest_machines("sample"))
    for selection in SELECTIONS:
        assert store.check_scan(selection)["bytes_read"]["position_major"] == 0
    assert store.check_scan("sample")["parity_read_count"] > 0
    assert store.check_scan("matrix", "--memory-limit=4MiB")["parity_read_count"] > 0


def test_scan_follows_chunks_that_move(start_cluster, reference):
    store = start_store(start_cluster, reference, is_lagging=False)
    machines = store.find_busiest_machines("matrix")

    def move_chunks():
        store.cluster.run_command("admin", "resume-maintenance")
        for machine in machines:
            store.cluster.run_command("admin", "drain", machine)
        store.cluster.wait_for_chunks()

    with disable_failover(store.cluster):
        stats = store.check_interrupted_scan("matrix", move_chunks)
    assert stats["parity_read_count"] == 0
    assert not set(machines) & set(store.find_busiest_machines("matrix"))


def test_corrupt_chunks_are_bypassed_or_refused(start_cluster, reference):
    store = start_store(start_cluster, reference, is_lagging=False)

    # More primaries than parity covers: position-major chunks stand in for them.
    for path in store.list_chunk_files("*-[0-3]-primary-*"):
        damage_every_page(path)
    # The nodes recover them for a scan whose grants lack the other tiles of their stripes.
    stats = store.check_scan("sample", "--layout=sample")
    assert stats["corrupt_read_count"] > 0
    assert stats["parity_read_count"] > 0
    assert store.check_scan("matrix", "--layout=sample")["recovery_bytes_read"] > 0
    assert store.check_scan("sample")["bytes_read"]["position_major"] > 0

    for path in store.list_chunk_files("*-secondary-*"):
        damage_every_page(path)
    refusal = store.cluster.run_command("view", "-H", check=False)
    assert refusal.returncode != 0
    assert 'batch "first" region chr' in refusal.stderr
    assert set(refusal.stdout.splitlines()) <= set(store.expected["matrix"])


def test_tasks_give_the_same_answer_from_every_source(start_cluster, reference):
    store = start_store(start_cluster, reference, is_lagging=False)
    rows = [line.split("\t", 2) for line in store.expected["matrix"][5::3001]]
    regions = ",".join(f"{row[0]}:{row[1]}" for row in rows)
    expected = read_bcftools_records("-r", regions, store.path)
    expected_counts = store.cluster.run_command("count", "-r", regions).stdout

    @disable_failover(store.cluster)
    def check_queries():
        options = ("-r", regions, "--stats", store.stats_path)
        assert store.cluster.run_command("count", *options).stdout == expected_counts
        fallback_task_count = json.loads(store.stats_path.read_text())["fallback_tile_count"]
        assert_same_records(store.cluster.view_records(*options), expected)
        return json.loads(store.stats_path.read_text()) | {
            "fallback_task_count": fallback_task_count
        }

    # Neither an index nor a page of a tile crosses the network, and nodes select the sites too.
    stats = check_queries()
    assert 0 < stats["bytes_read"]["position_major"] < stats["task_result_bytes"]
    assert stats["bytes_read"]["position_major"] < 10 * stats["useful_bytes"]

    for path in store.list_chunk_files("*-secondary-*"):
        damage_every_page(path)
    stats = check_queries()
    assert stats["corrupt_read_count"] > 0
    assert stats["bytes_read"]["position_major"] == 0 < stats["node_task_count"]

    for path in store.list_chunk_files("*-[0-1]-primary-*"):
        damage_every_page(path)
    stats = check_queries()
    assert stats["parity_read_count"] > 0
    # A node decodes the parity and runs the tasks, so none of its sources reaches the client.
    assert stats["fallback_task_count"] > 0 == stats["bytes_read"]["parity"]
    assert 0 < stats["bytes_read"]["sample_major"] < 10 * stats["useful_bytes"]


def test_fields_without_a_position_major_copy(start_cluster, reference):
    options = ("--position-fields=GT,DP",)
    store = start_store(start_cluster, reference, is_lagging=False, ingest_options=options)
    bytes_read = store.check_scan("region")["bytes_read"]
    assert bytes_read["position_major"] > 0
    assert bytes_read["sample_major"] > 0
    refusal = store.cluster.run_command("view", "--layout=position", check=False)
    assert 'no position-major copy of field "AD"' in refusal.stderr

    store.cluster.kill_machines(store.find_busiest_machines("matrix"))
    for selection in SELECTIONS:
        store.check_scan(selection)


def test_withdrawal_during_a_scan_affects_only_that_sample(start_cluster, reference):
    store = start_store(start_cluster, reference, is_lagging=False)
    cluster = store.cluster
    cluster.run_command("admin", "resume-maintenance")

    def withdraw_sample(name):
        cluster.run_command("withdraw", "--yes", name)
        cluster.wait_for_chunks()

    # INFO is left out, because a withdrawal recomputes AF.
    arguments = ("-H", "--no-info", "-s", SAMPLE)
    expected = cluster.view_records(*arguments)

    # The sample's tiles are replaced, and the scan continues in their new version.
    neighbor = COHORT.get_sample_names()[21]
    whole_records = cluster.view_records("--fields=GT")
    result = run_interrupted_view(cluster, arguments, lambda: withdraw_sample(neighbor))
    assert result.returncode == 0
    assert_same_records(result.stdout.splitlines(), expected)

    expected = omit_private_records(expected, whole_records, [neighbor])
    result = run_interrupted_view(cluster, arguments, lambda: withdraw_sample(SAMPLE))
    assert result.returncode != 0
    assert "withdrawn during the scan" in result.stderr
    records = result.stdout.splitlines()
    assert_same_records(records, expected[: len(records)])

    # A scan that selects the sample without naming it fails too.
    expected = cluster.view_records("-H", "--no-info")
    first_sample = COHORT.get_sample_names()[0]
    result = run_interrupted_view(cluster, arguments[:2], lambda: withdraw_sample(first_sample))
    assert result.returncode == 1
    assert "withdrawn during the scan" in result.stderr
    records = result.stdout.splitlines()
    assert_same_records(records, expected[: len(records)])


def index_cells(records):
    """Returns the cells of each row by CHROM, POS, REF and ALT."""
    rows = [line.split("\t") for line in records[1:]]
    return {(row[0], int(row[1]), row[3], row[4]): row[9:] for row in rows}


def test_batches_with_different_sites_and_geometries_merge(cluster, tmp_path):
    cohort = Cohort(samples_per_batch=20, site_count=9000)
    batches = []
    for index, options in enumerate([GEOMETRY, (), ("--samples-per-tile=8", "--extent-size=1")]):
        path = cohort.write_batch(tmp_path, index)
        cluster.ingest_batch(path.stem, *options, path, wait=True)
        batches.append(index_cells(read_bcftools_records(path)))
    keys = {key for batch in batches for key in batch}
    assert all(len(batch) < len(keys) for batch in batches)

    records = cluster.view_records("--layout=position")
    merged = index_cells(records)
    assert len(records) - 1 == len(keys)
    assert [key[:2] for key in merged] == sorted(key[:2] for key in keys)
    for key, cells in merged.items():
        for index, batch in enumerate(batches):
            assert cells[index * 20 : (index + 1) * 20] == batch.get(key, ["./.:.:.:.:."] * 20)
    assert_same_records(cluster.view_records("--layout=sample", "--memory-limit=4MiB"), records)


def test_many_small_contigs_share_their_reads(cluster, tmp_path):
    contigs = [f"decoy{index}" for index in range(500)]
    lines = ["##fileformat=VCFv4.2", '##FORMAT=<ID=GT,Number=1,Type=String,Description="">']
    lines += [f"##contig=<ID={contig}>" for contig in contigs]
    lines.append("#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tA\tB")
    for index, contig in enumerate(contigs):
        # POS 0 denotes a telomere.
        lines += [f"{contig}\t{pos}\t.\tN\tC\t.\t.\t.\tGT\t0/{index % 2}\t1|1" for pos in (0, 9)]
    path, stats_path = tmp_path / "decoys.vcf", tmp_path / "stats.json"
    path.write_text("\n".join(lines) + "\n")
    cluster.ingest_batch("decoys", path, wait=True)

    expected = read_bcftools_records(path)
    assert_same_records(cluster.view_records("--stats", stats_path), expected)
    assert sum(node["request_count"] for node in json.loads(stats_path.read_text())["nodes"]) < 50
    selected = cluster.view_records("-H", "-r", "decoy400:5-,decoy3")
    assert selected == [*expected[7:9], expected[802]]
