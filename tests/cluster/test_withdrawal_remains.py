"""What the servers keep and send of a withdrawn batch, its names and its hidden INFO keys."""

import pyarrow as pa
import pytest

from harness.backups import ingest_small_batch, list_samples, run_failing
from harness.catalog_faults import lose_and_recover_catalog
from harness.chunk_files import list_chunk_files
from harness.commands import wait_until
from harness.forced_recoveries import list_last_event_records, recover_without_files
from harness.raw_reader import CONFLICT, SERVED, RawReader
from harness.rpc import encode_fields, parse_fields
from harness.small_vcf import write_small_vcf
from harness.vcf_text import define_key, write_vcf

CHECKSUM_SIZE_BYTES = 4
CORE_COLUMNS, CORE_AND_INFO_COLUMNS = 0b1, 0b1000001
MIN_UNIT_BASES = 65536


def find_records_with_text(cluster, text):
    """Returns the machines of the event records that have `text`, also in their zstd frame."""
    machines = []
    for path in cluster.directory.glob("machines/*/chunks/*/records/event.*.record"):
        content = path.read_bytes()
        for frame in parse_fields(content[:-CHECKSUM_SIZE_BYTES])[2]:
            content += pa.input_stream(pa.py_buffer(frame), "zstd").read()
        if text.encode() in content:
            machines.append(path.parents[3].name)
    return machines


def test_erasure_removes_the_manifest_from_the_records(start_cluster, directory):
    """Regression test for S84. The records of the plan and of the part have the names too."""
    cluster = start_cluster(coordinator_options={"maintenance.erasure_delay_seconds": 1})
    path = write_small_vcf(directory / "a.vcf", ["Jane_Doe", "reused"])
    path.write_text(path.read_text().replace("#CHROM", "##clinic=Oak_Street\n#CHROM"))
    ingest_small_batch(cluster, directory, "earlier", ["reused", "kept_sample"])
    cluster.run_command("withdraw", "--yes", "reused")
    cluster.ingest_batch("a", "--allow-reused-names", "--part=1/1", path)
    cluster.ingest_batch("a", "--commit", wait=True)
    assert len(find_records_with_text(cluster, "Jane_Doe")) == 14
    assert find_records_with_text(cluster, "Oak_Street")
    cluster.kill_machines(["machine-06"])
    cluster.run_command("withdraw", "--yes", "--batch", "a")
    wait_until(lambda: set(find_records_with_text(cluster, "Jane_Doe")) == {"machine-06"})
    assert not cluster.get_status()["erasure"]["is_complete"]

    cluster.start_cluster()
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["is_complete"]
    assert find_records_with_text(cluster, "Jane_Doe") == []
    assert find_records_with_text(cluster, "Oak_Street") == []
    lose_and_recover_catalog(cluster)
    assert list_samples(cluster) == ["kept_sample"]
    assert 'batch "a", which a recovery' in run_failing(cluster, "withdraw", "--yes", "reused")


def test_erasure_removes_unreadable_copies_of_the_manifest(start_cluster, directory):
    """Regression test for S84. A node starts with a damaged record and an unfinished one, which no
    coordinator writes again, since 7 other machines have that record."""
    cluster = start_cluster(machine_count=8)
    ingest_small_batch(cluster, directory, "a", ["Jane_Doe"])
    paths = list_last_event_records(cluster)
    directories = set(cluster.directory.glob("machines/*/chunks/*/records"))
    withdrawn_path = (directories - {path.parent for path in paths}).pop() / paths[0].name
    ingest_small_batch(cluster, directory, "b", ["kept"])
    cluster.wait_for_chunks()
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "--batch", "a")
    cluster.kill_machines([withdrawn_path.parents[3].name])
    content = paths[0].read_bytes()
    frame = parse_fields(content[:-CHECKSUM_SIZE_BYTES])[2][0]
    withdrawn_path.with_suffix(".record.1f.tmp").write_bytes(content)
    withdrawn_path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    cluster.start_cluster()
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["is_complete"]
    cluster.stop_cluster()
    assert [path for path in withdrawn_path.parent.iterdir() if frame in path.read_bytes()] == []
    lose_and_recover_catalog(cluster)
    assert list_samples(cluster) == ["kept"]


@pytest.mark.xfail(reason="S84", strict=True)
def test_erasure_removes_a_damaged_record_of_an_unmerged_history(cluster, directory):
    """The catalog has lost the first ingest of the sample."""
    ingest_small_batch(cluster, directory, "a", ["Jane_Doe"])
    cluster.wait_for_chunks()
    paths = list_last_event_records(cluster)
    content = recover_without_files(cluster, [*paths, *list_chunk_files(cluster)])[paths[0]]
    frame = parse_fields(content[:-CHECKSUM_SIZE_BYTES])[2][0]

    def list_remaining_copies():
        cluster.wait_for_chunks()
        return [path for path in paths[0].parent.glob("event.*") if frame in path.read_bytes()]

    cluster.kill_machines([paths[0].parents[3].name])
    paths[0].write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    cluster.start_cluster()
    ingest_small_batch(cluster, directory, "b", ["Jane_Doe"])
    assert list_remaining_copies() == [paths[0].with_suffix(".damaged")]
    cluster.run_command("withdraw", "--yes", "--batch", "b")
    assert list_remaining_copies() == []
    assert cluster.get_status()["erasure"]["is_complete"]


def test_erasure_removes_the_manifest_of_an_omitted_attempt(cluster, directory):
    """Regression test for S84. The restored batch has another attempt ID."""
    ingest_small_batch(cluster, directory, "a", ["Jane_Doe"])
    cluster.run_command("backup", "create", directory / "backup")
    cluster.wait_for_chunks()
    recover_without_files(cluster, list_chunk_files(cluster))
    cluster.run_command("backup", "restore", directory / "backup", "--yes")
    cluster.run_command("withdraw", "--yes", "--batch", "a")
    cluster.wait_for_chunks()
    assert find_records_with_text(cluster, "Jane_Doe") == []


def test_erasure_keeps_the_description_of_a_repeated_part(cluster, directory):
    """Regression test for L95. Both attempts' descriptions have one digest."""
    path = write_small_vcf(directory / "a.vcf", ["A"])
    cluster.run_command("admin", "pause-maintenance")
    cluster.ingest_batch("a", "--part=1/1", path)
    cluster.ingest_batch("a", "--commit")
    cluster.run_command("withdraw", "--yes", "--batch", "a")
    cluster.ingest_batch("a", "--part=1/1", path)
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    lose_and_recover_catalog(cluster)
    cluster.ingest_batch("a", "--commit")
    assert list_samples(cluster) == ["A"]


def test_header_lines_stay_hidden_after_the_batch_is_withdrawn(cluster, start_cluster, directory):
    """Regression test for S77. Only the names' hashes remain, in a new catalog and in a backup."""
    names = ["Doe,Jane", "a=b", "N" * 129, "L" * 500 + ",1"]
    lines = [f"##source=caller {name}.bam" for name in names]
    other_line = f"##source=caller {'N' * 130}.bam"

    def list_returned_lines(store):
        header = store.run_command("view", "-h").stdout.splitlines()
        return [line for line in header if line.startswith("##source=")]

    ingest_small_batch(cluster, directory, "a", [*names, "other"])
    header_text = "\n".join([*lines, other_line])
    ingest_small_batch(cluster, directory, "b", ["child"], header_line=header_text)
    assert list_returned_lines(cluster) == [*lines, other_line]
    (directory / "names.txt").write_text("".join(f"{name}\n" for name in names))
    cluster.run_command("withdraw", "--yes", "-S", directory / "names.txt")
    cluster.run_command("withdraw", "--yes", "--batch", "a")
    cluster.wait_for_chunks()
    lose_and_recover_catalog(cluster)
    assert list_returned_lines(cluster) == [other_line]
    cluster.run_command("backup", "create", directory / "backup")
    target = start_cluster()
    target.run_command("backup", "restore", directory / "backup", "--yes", "--batch=b")
    assert list_returned_lines(target) == [other_line]


@pytest.mark.shares_cluster
def test_freeze_keeps_no_position_of_a_withdrawn_batch(cluster, directory):
    """Regression test for S80."""
    records = ["chr7 117559590 . A G . . . GT 1/1", "chr7 117559600 . A G . . . GT 1/1"]
    path = write_vcf(directory / "a.vcf", ["patient"], records, [], ["chr7"], 159_345_973)
    cluster.ingest_batch("patient", path)
    cluster.run_command("freeze", "create", "release")
    cluster.run_command("withdraw", "--yes", "--batch", "patient")
    reader = RawReader(cluster, "density-reader")
    response = reader.call_server(
        "coordinator", "machine-00", "GetSiteDensityRequest", {1: b"release"}
    )
    packed_bounds = parse_fields(parse_fields(response[1][0])[1][0])[2][0]
    start = 117_559_590 // MIN_UNIT_BASES * MIN_UNIT_BASES
    # Without its tag, a field is one varint.
    expected = [encode_fields({1: bound})[1:] for bound in (start, start + MIN_UNIT_BASES)]
    assert packed_bounds == b"".join(expected)


@pytest.mark.shares_cluster
@pytest.mark.parametrize("case", ["withdrawal", "decision"])
def test_renewed_grant_returns_no_key_that_is_hidden_again(cluster, directory, case):
    """Regression test for S82 and H159. The grant is from before the first withdrawal's erasure."""
    samples = [f"{case}{index}" for index in range(3)]
    keys = [define_key("INFO", "AC", "A", "Integer"), define_key("INFO", "NOTE", 1, "String")]
    records = ["chr1 100 . A G . . AC=1;NOTE=KEPT_VALUE GT 0/0 0/1 0/0"]
    cluster.ingest_batch(case, write_vcf(directory / "a.vcf", samples, records, keys, ["chr1"]))
    reader = RawReader(cluster, case)
    operator = {2: CORE_AND_INFO_COLUMNS, 7: encode_fields({2: bytes([0, 1])})}
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "--keep-info=NOTE", samples[0])
    task = reader.plan_site_task(case)
    error_code, result = reader.run_site_task(task, operator)
    assert error_code == SERVED and b"KEPT_VALUE" in result
    arguments = [samples[1]] if case == "withdrawal" else ["--keep-info=none", samples[0]]
    cluster.run_command("withdraw", "--yes", *arguments)
    outcome = reader.run_site_task(task, operator)
    core_error_code, _ = reader.run_site_task(task, operator | {2: CORE_COLUMNS})
    cluster.run_command("admin", "resume-maintenance")
    assert (outcome, core_error_code) == ((CONFLICT, b""), SERVED)


@pytest.mark.shares_cluster
def test_identifier_of_a_filter_names_no_withdrawn_sample(cluster, directory):
    """Regression test for S77. The records keep their distinct filters under other names."""
    ingest_small_batch(cluster, directory, "a", ["alice", "10", "PASS", "other"])
    filters = ["<a,alice>", "low_alice", "DP<10", "PASS"]
    lines = [f'##FILTER=<ID={name},Description="Failed">' for name in filters[:-1]]
    records = [f"chr1 {index + 1} . A G . {name} . GT 0/1" for index, name in enumerate(filters)]
    cluster.ingest_batch(
        "b", write_vcf(directory / "b.vcf", ["child"], records, lines, ["chr1"], 10**6)
    )

    def list_filters(*options):
        rows = cluster.run_command("view", "-H", "--batch=b", *options).stdout.splitlines()
        return [row.split("\t")[6] for row in rows]

    assert list_filters() == filters
    cluster.run_command("withdraw", "--yes", "alice", "10", "PASS")
    assert "alice" not in cluster.run_command("view").stdout
    first, second, *unchanged = list_filters()
    assert first != second and unchanged == filters[2:]
    assert list_filters("-f", second) == [second]
    assert "may have renamed it" in run_failing(cluster, "view", "-f", "PASS,low_alice")


@pytest.mark.shares_cluster
def test_filter_with_the_name_of_a_key_keeps_its_index(cluster, directory):
    """Regression test for W221. A key keeps an ID with a name of a few capitals."""
    ingest_small_batch(cluster, directory, "a", ["CAR", "third"])
    filters = ["in_CAR", "LowQual", "q10"]
    lines = [define_key("INFO", "in_CAR", 0, "Flag")]
    lines += [f'##FILTER=<ID={name},Description="Failed">' for name in filters]
    records = [f"chr1 {index + 1} . A G . {name} . GT 0/1" for index, name in enumerate(filters)]
    path = write_vcf(directory / "b.vcf", ["cousin"], records, lines, ["chr1"], 10**6)
    cluster.ingest_batch("b", path)
    cluster.run_command("withdraw", "--yes", "CAR")
    rows = cluster.run_command("view", "-H", "--batch=b").stdout.splitlines()
    assert [row.split("\t")[6] for row in rows] == filters


@pytest.mark.shares_cluster
def test_list_of_filters_beside_renamed_ones(cluster, directory):
    """Regression test for W221."""

    def ingest_filters(name, samples, filters):
        lines = [f'##FILTER=<ID={item},Description="Failed">' for item in filters]
        cells = " 0/1" * len(samples)
        records = [
            f"chr1 {index} . A G . {item} . GT{cells}" for index, item in enumerate(filters, 1)
        ]
        path = write_vcf(directory / f"{name}.vcf", samples, records, lines, ["chr1"], 10**6)
        cluster.ingest_batch(name, path)

    def list_rows(*options):
        return [
            line.split("\t") for line in cluster.run_command(*options, "-H").stdout.splitlines()
        ]

    ingest_filters("a", ["dora", "emil", "fritz"], ["bad_dora", "bad_emil"])
    ingest_filters("b", ["gina"], ["LowQual"])
    ingest_filters("c", ["hugo"], ["Hidden_repeat"])
    assert len(list_rows("count", "--batch=b,c", "-fPASS,LowQual")) == 1
    cluster.run_command("withdraw", "--yes", "dora")
    assert len(list_rows("count", "--batch=b", "-fLowQual", "--variants=chr1:1:A:G")) == 1
    query = ["count", "--batch=a", f"-f{list_rows('view', '--batch=a')[0][6]},bad_emil"]
    assert len(list_rows(*query)) == 2
    cluster.run_command("withdraw", "--yes", "emil")
    assert "may have renamed it" in run_failing(cluster, *query)


@pytest.mark.shares_cluster
def test_identifier_of_a_key_names_no_withdrawn_sample(cluster, directory):
    """Regression test for S77. The values stay, and so do the standard keys."""
    lines = [define_key("FORMAT", name, 1, "Integer") for name in ("DP", "MIN_DP", "XQ_bob")]
    lines += [define_key("INFO", name, 1, "Integer") for name in ("DP_bob", "AF_EUR")]
    lines += [f'##ALT=<ID={name},Description="">' for name in ("INS:bob", "INS:ME")]
    lines.append('##FILTER=<ID=DP_bob,Description="Failed">')
    record = "chr1 1 . A G . DP_bob DP_bob=7;AF_EUR=8 GT:DP:MIN_DP:XQ_bob"
    withdrawn_names = ["bob", "DP", "MIN_DP", "EUR", "ME"]
    for name, samples in (("a", ["another", *withdrawn_names]), ("b", ["sibling"])):
        records = [record + " 0/1:3:4:5" * len(samples)]
        path = write_vcf(directory / f"{name}.vcf", samples, records, lines, ["chr1"], 10**6)
        cluster.ingest_batch(name, path)
    cluster.run_command("withdraw", "--yes", *withdrawn_names)
    for _ in range(2):
        for query in ("view", "view --batch=a", "view --batch=b", "batches", "view --fields=XQ_bo"):
            result = cluster.run_command(*query.split(), check="--fields" not in query)
            assert "bob" not in result.stdout + result.stderr, query
        output = cluster.run_command("view", "--batch=b").stdout
        assert "##ALT=<ID=INS:ME" in output
        filter_name, info, keys, cell = output.splitlines()[-1].split("\t")[6:]
        assert (info, cell) == (f"{filter_name}=7;AF_EUR=8", "0/1:3:4:5")
        *standard_keys, renamed_key = keys.split(":")
        assert standard_keys == ["GT", "DP", "MIN_DP"]
        query = ["view", "-H", "--batch=b", f"--fields={renamed_key}", f"--info={filter_name}"]
        assert cluster.run_command(*query).stdout.split()[7:] == [
            f"{filter_name}=7",
            renamed_key,
            "5",
        ]
        assert cluster.run_command("view", "-H", "--batch=a").stdout.split()[-1] == "0/1:3:4:5"
        cluster.wait_for_chunks()


@pytest.mark.shares_cluster
@pytest.mark.xfail(reason="S77", strict=True, raises=AssertionError)
def test_identifier_of_a_contig_names_no_withdrawn_sample(cluster, directory):
    ingest_small_batch(cluster, directory, "a", ["ingrid", "fourth"])
    records = ["ingrid_unplaced 1 . A G . . . GT 0/1"]
    path = write_vcf(directory / "b.vcf", ["niece"], records, [], ["ingrid_unplaced"], 10**6)
    cluster.ingest_batch("b", path)
    cluster.run_command("withdraw", "--yes", "ingrid")
    assert "ingrid" not in cluster.run_command("view", "-h").stdout
