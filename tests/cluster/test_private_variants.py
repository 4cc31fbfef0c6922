"""A record whose only carriers are withdrawn forms no row, and serves the rows of other records."""

import json
import random
import subprocess
import tomllib

import pytest

from harness import REPOSITORY_DIRECTORY, Cluster, run_program, wait_until
from harness.catalog_faults import lose_and_recover_catalog
from harness.chunk_files import list_chunks
from harness.client_config import write_client_config
from harness.compilation import compile_program
from harness.delaying_proxy import run_latency_proxy
from harness.literal_batches import COMMON_KEYS, LiteralBatches, write_literal_batch
from harness.stored_deployment import lock_fixed_ports, restore_deployment

OPTIONS = {"maintenance.erasure_delay_seconds": 0}
KEYS = [*COMMON_KEYS, "FORMAT DP 1 Integer"]
REFERENCE = "--unlisted=reference"
ARCHIVE_PATH = REPOSITORY_DIRECTORY / "tests/fixtures/format-5/private_variants.tar.xz"


@pytest.fixture(scope="module")
def store(start_module_cluster):
    return start_module_cluster(coordinator_options=OPTIONS)


def visit_erasure_states(cluster, *sample_names):
    """Withdraws the samples, and yields before and after their erasure."""
    cluster.run_command("admin", "pause-maintenance")
    try:
        cluster.run_command("withdraw", "--yes", *sample_names)
        assert not cluster.get_status()["erasure"]["has_erased_cells"]
        yield
    finally:
        cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["has_erased_cells"]
    yield


def list_positions(cluster, *arguments):
    lines = cluster.run_command(*arguments, "-H").stdout.splitlines()
    return [int(line.split("\t")[1]) for line in lines]


@pytest.mark.parametrize("options", [[], [REFERENCE]])
def test_private_record_forms_no_row(batches, tmp_path, options):
    """Regression test for S58. Only sample 0 carries 100, 500 and the record on chr2."""
    records = [
        "100 A G . . GT:DP 0/1:5 0/0:6 ./.:7 0/0:8",
        "200 A G . . GT:DP 0/1:5 0/0:6 0/0:7 ./1:8",
        "300 A G . . GT:DP 0/0:5 0/0:6 ./.:7 0/0:8",
        "400 A . . . GT:DP 0/0:5 0/0:6 0/0:7 0/0:8",
        "500 AT A,ATT . . GT:DP 1/2:5 0/0:6 0/0:7 0/0:8",
        "600 A G . . DP 5 6 7 8",
        "chr2:100 A G . . GT:DP 1/1:5 0/0:6 0/0:7 0/0:8",
    ]
    batches.add_batch(records, "--samples-per-tile=2", *options, keys=KEYS)
    cluster, (name,) = batches.cluster, batches.names
    selection = f"--batch={name}"
    for _ in visit_erasure_states(cluster, f"{name}-0"):
        for query in (
            *("", "-G", "-G --no-info", "--fields=DP", "--merge-alleles", "--layout=sample"),
            *(f"-s{name}-1", f"-s{name}-1 --fields=GT", "-rchr1:1-1000,chr2", "-f."),
        ):
            positions = list_positions(cluster, "view", selection, *query.split())
            assert positions == [200, 300, 400, 600], query
        for query in ("view --split-alleles", "count", f"count -s{name}-2"):
            assert list_positions(cluster, *query.split(), selection) == [200, 300, 600], query
        for query in ("view --max-ac=0", "count --max-ac=0"):
            assert list_positions(cluster, *query.split(), selection) == [300], query
        assert list_positions(cluster, "calls", selection) == [200]
        for command, row_count in (("view", 4), ("count", 3), ("calls", 3)):
            estimate = json.loads(cluster.run_command(command, selection, "--dry-run").stdout)
            assert estimate["row_count"] == row_count
        for regions in ("-rchr1:100", "-rchr2"):
            assert list_positions(cluster, "view", selection, regions) == []
        export = ["view", selection, "-rchr1:1-300,chr2", "--half-call=missing"]
        cluster.run_command(*export, "-o", tmp_path / "a.pgen")
        lines = (tmp_path / "a.pvar").read_text().splitlines()
        assert [line.split()[1] for line in lines if line[0] != "#"] == ["200", "300"]

        errors = set()
        for position in (100, 101):
            result = cluster.run_command("count", f"--variants=chr1:{position}:A:G", check=False)
            errors.add((result.returncode, result.stderr.replace(f":{position}:", ":")))
        ((exit_code, error),) = errors
        assert exit_code == 1 and "are in no batch" in error
        weights_path = tmp_path / "weights.tsv"
        weights_path.write_text(
            "id\teffect_allele\tweight\nchr1:100:A:G\tA\t1\nchr1:300:A:G\tA\t4\n"
        )
        score = ["score", "-H", selection, f"-s{name}-1", "--weights", weights_path]
        assert "are in no batch" in cluster.run_command(*score, check=False).stderr
        assert cluster.run_command(*score, "--force-variants").stdout.split()[1:] == ["2", "8"]


@pytest.mark.parametrize("options", [[], [REFERENCE]])
def test_private_record_serves_the_rows_of_other_batches(batches, options):
    """Regression test for S58. The answers are those of the same samples before the withdrawal."""
    private_cells = "GT:DP 0/1:5 0/0:6 ./.:7"
    sites = ["100 A G", "200 A G", "300 A G", "400 ACG A", "500 CAT CGT", "600 A G", "700 A G"]
    batches.add_batch([f"{site} . . {private_cells}" for site in sites], *options, keys=KEYS)
    sites = ["100 A G .", "200 A G,T .", "300 A T .", "401 C T .", "501 A G .", "600 A G LowQual"]
    batches.add_batch([f"{site} . GT:DP 0/1:9" for site in sites], REFERENCE, keys=KEYS)
    withdrawn_name = f"{batches.names[0]}-0"
    private_rows = [["300", "G"], ["400", "A"], ["700", "G"]]
    hidden_rows = {
        "count": private_rows,
        "count --unlisted=reference": private_rows,
        "count -f.": [*private_rows, ["600", "G"]],
        "count -rchr1:300-501": private_rows,
        "count --variants=chr1:200:A:G,chr1:500:CAT:CGT": [],
        "view --split-alleles": private_rows,
        "view --split-alleles --min-dp=6": private_rows,
        "view": [*private_rows, ["200", "G"], ["500", "CGT"]],
        "view -G -f.": [*private_rows, ["200", "G"], ["500", "CGT"], ["600", "G"]],
        "view --merge-alleles -rchr1:100-200,chr1:600-700": private_rows,
    }
    expected = {}
    for query, hidden in hidden_rows.items():
        rows = batches.run_query(*query.split(), f"-s^{withdrawn_name}")[0]
        column_index = 3 if query.startswith("count") else 4
        expected[query] = [row for row in rows if [row[1], row[column_index]] not in hidden]
        assert len(expected[query]) >= 1
    for _ in visit_erasure_states(batches.cluster, withdrawn_name):
        for query, rows in expected.items():
            assert batches.run_query(*query.split())[0] == rows, query
        merged_rows = batches.view_cells("--merge-alleles", "--fields=GT", "-rchr1:300")
        assert merged_rows == ["300 T 0/0 ./. 0/1"]
        query = ["view", "--all-sites", f"--batch={batches.names[1]}", "--split-alleles"]
        assert list_positions(batches.cluster, *query) == [100, 200, 200, 300, 401, 501, 600]


def test_merged_row_keeps_the_calls_of_a_private_record(batches):
    """Regression test for W222. The third batch's calls depend on the private deletion's span."""
    keys = [*KEYS, "FORMAT AD R Integer", "FORMAT LAA . Integer", "FORMAT LAD . Integer"]
    keys.append("INFO SVTYPE 1 String")
    private_records = [
        "100 ACG A LowQual SVTYPE=DEL GT:DP:AD 0/1:5:2,3 0/0:6:6,1 ./.:7:7,0",
        "200 A C,G . . GT:LAA:LAD 1/2:1,2:0,2,3 0/0:1,2:6,1,2 0/0:1:7,1",
        "300 A G . . GT:DP 0/1:5 0/0:6 0/0:7",
    ]
    batches.add_batch(private_records, REFERENCE, keys=keys)
    records = ["100 A AT PASS . GT 0/1", "200 A G . . GT 0/1", "300 A . . . GT 0/0"]
    batches.add_batch(records, REFERENCE, keys=keys)
    batches.add_batch(["101 CG C . . GT 0/1 0/0"], REFERENCE, keys=keys)
    withdrawn_name = f"{batches.names[0]}-0"
    former_rows = batches.run_query("view", "--merge-alleles", f"-s^{withdrawn_name}")[0]
    assert "AN=6" in former_rows[0][7].split(";")
    for _ in visit_erasure_states(batches.cluster, withdrawn_name):
        row = batches.run_query("view", "--merge-alleles")[0][0]
        assert row[3:7] == ["A", "AT", ".", "PASS"] and "SVTYPE" not in row[7]
        assert {"AC=1", "AN=6"} <= set(row[7].split(";"))
        assert row[8:11] == ["GT:DP:AD", "0/0:6:6,.", "./.:7:7,."]
        query = ["--merge-alleles", "-rchr1:200", "--fields=LAD"]
        assert batches.view_cells(*query) == ["200 G 6,2 7 . . ."]
        query = ["--merge-alleles", "--fields=GT"]
        assert batches.view_cells(*query, "-rchr1:300") == ["300 . 0/0 0/0 0/0 0/0 0/0"]
        assert [row[:5] for row in batches.view_cells(*query, "-rchr1:102")] == ["101 C"]


def test_merged_row_keeps_its_counts_beside_a_filtered_private_allele(batches):
    """Regression test for W222. The second batch has that allele in a failing record."""
    batches.add_batch(["100 A G PASS . GT 0/1 0/0"], REFERENCE)
    records = ["100 A T PASS . GT 0/1 0/0 0/0", "100 A G LowQual . GT 0/0 1/1 0/0"]
    batches.add_batch(records, REFERENCE)
    withdrawn_name = f"{batches.names[0]}-0"
    query = ["view", "--merge-alleles", "-fPASS", "--info=AC,AN,AF"]
    (former_row,) = batches.run_query(*query, f"-s^{withdrawn_name}")[0]
    assert "AN=6" in former_row[7].split(";")
    for _ in visit_erasure_states(batches.cluster, withdrawn_name):
        (row,) = batches.run_query(*query)[0]
        assert row[4] == "T" and row[9:] == ["0/0", "0/1", "./.", "0/0"]
        assert row[7] == "AC=1;AN=6"


def test_merged_row_keeps_the_carriers_beside_a_private_allele(batches):
    """Regression test for W225. The second batch has blocks, and a call without reads."""
    batches.add_batch(["100 A G . . GT:DP 0/1:5 0/0:6"], REFERENCE, keys=KEYS)
    records = [
        "100 A T . . GT:DP 0/1:5 1/1:6 0/0:0",
        "101 C <NON_REF> . END=200 GT:DP 0/0:5 0/0:5 0/0:5",
    ]
    batches.add_batch(records, keys=KEYS)
    for _ in visit_erasure_states(batches.cluster, f"{batches.names[0]}-0"):
        query = ["--merge-alleles", "--fields=GT", "-rchr1:100"]
        assert batches.view_cells(*query) == ["100 T 0/0 0/1 1/1 ./."]


def draw_records(generator, sample_count):
    """Returns SNPs, indels and MNPs that overlap, most of which only sample 0 carries."""
    alleles = ["A G", "A T", "A G,T", "A AT", "AC A", "ACG A", "AC GT", "ACG A,ACGG", "AC A,GC"]
    records = []
    for position in range(100, 1500, 10):
        sites = [f"{position} {pair}" for pair in generator.sample(alleles, generator.randrange(3))]
        sites += generator.sample([f"{position + 1} C T", f"{position + 1} CG C"], 1)
        for site in sites[: generator.randrange(4)]:
            calls = generator.choices(
                ["0/0", "./.", "0/.", "0/1"], [6, 1, 1, 2], k=sample_count - 1
            )
            records.append(f"{site} . . GT 0/1 {' '.join(calls)}")
    return records


def count_merged_alleles(batches, *options):
    """Returns the position, the trimmed alleles, AC and AN of each allele with a carrier."""
    counts = []
    for row in batches.run_query("view", "--merge-alleles", *options)[0]:
        info = dict(pair.split("=") for pair in row[7].split(";"))
        for alternate, count in zip(row[4].split(","), info["AC"].split(","), strict=True):
            reference = row[3]
            while min(len(reference), len(alternate)) > 1 and reference[-1] == alternate[-1]:
                reference, alternate = reference[:-1], alternate[:-1]
            if count != "0":
                counts.append((int(row[1]), reference, alternate, count, info["AN"]))
    return counts


def test_withdrawal_changes_no_count_of_a_merged_row(batches):
    """Regression test for W222."""
    generator = random.Random(1)
    for options in ([], [REFERENCE], [REFERENCE], ["--unlisted=missing"]):
        batches.add_batch(draw_records(generator, 3), *options)
    withdrawn_names = [f"{name}-0" for name in batches.names[:2]]
    queries = [[], [REFERENCE], ["-rchr1:300-900"]]
    exclusion = f"-s^{','.join(withdrawn_names)}"
    expected = [count_merged_alleles(batches, exclusion, *query) for query in queries]
    assert all(len(counts) > 50 for counts in expected)
    for _ in visit_erasure_states(batches.cluster, *withdrawn_names):
        assert [count_merged_alleles(batches, *query) for query in queries] == expected


def test_id_of_a_private_record_finds_the_row_of_another_batch(batches, tmp_path):
    """Regression test for S58."""
    cluster = batches.cluster
    records = ["100 A G . . GT 0/1 0/0", "200 A G . . GT 0/1 0/0"]
    path = write_literal_batch(tmp_path / "a.vcf", ["named-0", "named-1"], records)
    path.write_text(path.read_text().replace("100\t.", "100\trs1").replace("200\t.", "200\trs2"))
    cluster.ingest_batch("named", path)
    batches.names.append("named")
    batches.add_batch(["100 A G,T . . GT 1/2"])
    for _ in visit_erasure_states(cluster, "named-0"):
        assert batches.count_alleles("--variants=rs1") == ["100 G 1 4 0.25 0 0 0 0"]
        assert "in no batch" in cluster.run_command("count", "--variants=rs2", check=False).stderr


def test_records_that_keep_their_rows(batches):
    """Regression test for S58. Only the records at 900 are private."""
    keys = [*COMMON_KEYS, "FORMAT DS A Float", "FORMAT LEN 1 Integer"]
    keys += ["FORMAT LGT 1 String", "FORMAT LAA . Integer"]
    many_alleles = ",".join("A" + "T" * length for length in range(1, 71))
    cases = [
        ["100 A G . . GT:DS 0/1:1 0/0:0.25", "900 A G . . GT:DS 0/1:1 0/0:0"],
        ["100 A G,<*> . . GT:LEN 0/1:. 0/0:20", "900 A G,<*> . . GT:LEN 0/1:. 0/0:."],
        ["100 A <*> . END=120 GT 0/1 0/0", "900 A G,<*> . . GT 0/1 0/0"],
        ["100 A G,T . . LGT:LAA 0/1:1 0/1:2", "900 A G,T . . LGT:LAA 0/1:1 0/0:2"],
        [f"100 A {many_alleles} . . GT 0/1 0/70", f"900 A {many_alleles} . . GT 0/70 0/0"],
    ]
    for records in cases:
        batches.add_batch(records, keys=keys)
    batches.add_batch(["100 A G . . GT 0/1 0/0"], "--unlisted=missing")
    for _ in visit_erasure_states(batches.cluster, *(f"{name}-0" for name in batches.names)):
        for name in batches.names:
            assert list_positions(batches.cluster, "view", f"--batch={name}") == [100], name


def test_each_withdrawal_hides_only_its_records_of_many_pages(batches):
    """Regression test for S58. The sample `index` carries the positions with that bit."""
    positions = range(1, 10_000)
    records = [
        f"{position} A G . . GT " + " ".join(f"0/{position >> index & 1}" for index in range(5))
        for position in positions
    ]
    batches.add_batch(records, "--samples-per-tile=2", "--extent-size=1")
    cluster, (name,) = batches.cluster, batches.names
    remaining_mask = 31
    for index in (4, 0, 2):
        remaining_mask ^= 1 << index
        expected = [item for item in positions if item & remaining_mask or item & 31 == 0]
        for _ in visit_erasure_states(cluster, f"{name}-{index}"):
            for query in ("view", f"view -s{name}-1", "count", "view -G --memory-limit=128KiB"):
                assert list_positions(cluster, *query.split(), f"--batch={name}") == expected


@pytest.mark.parametrize("query", ["view", "view --split-alleles", "view --non-reference", "count"])
def test_running_query_outlasts_further_withdrawals(batches, query):
    """Regression test for H167. The query waits for its reader during the withdrawals."""
    positions = range(1, 40_000)
    records = [
        f"{position} A G . . GT " + " ".join(f"0/{position >> index & 1}" for index in range(4))
        for position in positions
    ]
    batches.add_batch(records, "--samples-per-tile=2", "--extent-size=1")
    cluster, (name,) = batches.cluster, batches.names
    arguments = [*query.split(), "-H", f"-s{name}-3", "--memory-limit=128KiB"]
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", f"{name}-0")
    expected = cluster.run_command(*arguments).stdout
    with cluster.start_command(*arguments, stdout=subprocess.PIPE, text=True) as process:
        output = process.stdout.readline()
        cluster.run_command("withdraw", "--yes", f"{name}-1")
        for _ in visit_erasure_states(cluster, f"{name}-2"):
            output += process.stdout.read(len(expected) // 3)
        output += process.stdout.read()
    assert process.returncode == 0 and output == expected


@pytest.mark.xfail(reason="H170", raises=TimeoutError, strict=False)
def test_large_query_finishes_during_a_series_of_withdrawals(cluster, tmp_path):
    """The records exceed the table of carriers. The rows must be right in any case."""
    names = [f"S{index}" for index in range(200)]
    records = ["1 A G . . GT 1" + " 0" * (len(names) - 1), "2 A G . . GT" + " 1" * len(names)]
    path = write_literal_batch(tmp_path / "a.vcf", names, records)
    record_text = path.read_text().splitlines(keepends=True)[-1].removeprefix("chr1\t2")
    with path.open("a") as file:
        file.writelines(f"chr1\t{position}{record_text}" for position in range(3, 360_001))
    cluster.ingest_batch("a", path)
    path.unlink()
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", names.pop(0))
    address = tomllib.loads(cluster.config_path.read_text())["coordinators"][0]
    query = ["view", "-H", "--no-info", "--memory-limit=64M", "-s", names.pop()]
    with run_latency_proxy(address, 0.1) as proxy, (tmp_path / "rows").open("w") as output:
        query += ["--config", write_client_config(cluster, [proxy])]
        with cluster.start_command(*query, stdout=output) as process:
            while names and process.poll() is None:
                cluster.run_command("withdraw", "--yes", names.pop())
    assert process.returncode == 0
    assert (tmp_path / "rows").read_text().count("\n") == 359_999
    if not names:
        raise TimeoutError("the query has outlasted the series")


POSITION_SOURCE_TEXT = """
    #include <fidelis/fidelis.h>
    #include <iostream>
    using namespace fidelis;

    Status print_positions() {
      auto session =
          FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")), 1));
      auto scan = FIDELIS_TRY(ScanClient(session).open_scan({}));
      return scan->consume_blocks([&](RowBlock block) {
        std::cout << block.sequence_number << ' ';
        for (auto position : block.batches[0].sites->positions) std::cout << position + 1 << ' ';
        return Status();
      });
    }

    int main() { return print_positions() ? 0 : 1; }
"""


def test_cpp_blocks_lack_private_records(batches, tmp_path):
    """Regression test for S58. The block of chr1 has no row, and so no sequence number."""
    records = ["100 A G . . GT 0/1 0/0", "chr2:5 A G . . GT 0/1 0/0", "chr2:7 A G . . GT 0/1 0/1"]
    batches.add_batch(records)
    program_path = compile_program(tmp_path, POSITION_SOURCE_TEXT)
    for _ in visit_erasure_states(batches.cluster, f"{batches.names[0]}-0"):
        output = run_program(program_path, env=batches.cluster.environment).stdout
        assert output.split() == ["0", "7"]


def test_marks_outlast_a_restripe_and_a_restore(start_cluster, tmp_path):
    """Regression test for S58."""
    source = start_cluster(coordinator_options=OPTIONS)
    batches = LiteralBatches(source, tmp_path)
    calls = ["0/1 0/0 0/0", "0/0 0/0 0/0", "0/0 0/1 0/0", "0/0 0/0 0/1"]
    batches.add_batch([f"{index} A G . . GT {text}" for index, text in enumerate(calls, 1)])
    (name,) = batches.names
    source.run_command("withdraw", "--yes", f"{name}-0")
    source.wait_for_chunks()
    source.run_command("backup", "create", tmp_path / "backup")
    source.machine_count = 10
    source.start_cluster()
    source.run_command("admin", "restripe", "--yes")
    assert list_positions(source, "view") == [2, 3, 4]
    target = start_cluster(coordinator_options=OPTIONS)
    target.run_command("admin", "pause-maintenance")
    target.run_command("backup", "restore", "--yes", tmp_path / "backup")
    assert list_positions(target, "view") == [2, 3, 4]
    for _ in visit_erasure_states(target, f"{name}-1"):
        assert list_positions(target, "view") == [2, 4]


def test_lost_tile_fails_no_listed_variant_of_another_batch(start_cluster, tmp_path):
    """Regression test for H168. Only the row at 200 depends on the lost tile."""
    cluster = start_cluster(coordinator_options=OPTIONS)
    records = ["50 A <*> . . GT:LEN 0/0:20 0/0:10", "100 A G . . GT 0/0 0/1"]
    records += ["100 A T . . GT 0/1 0/0", "200 A G . . GT 0/1 0/1"]
    keys = [*COMMON_KEYS, "FORMAT LEN 1 Integer"]
    path = write_literal_batch(tmp_path / "a.vcf", ["a0", "a1"], records, keys)
    cluster.ingest_batch("damaged", path, wait=True)
    tiles = [chunk for chunk in list_chunks(cluster) if chunk.path.read_bytes()[:4] == b"FTIL"]
    path = write_literal_batch(tmp_path / "b.vcf", ["b0"], ["100 A G . . GT 0/1"])
    path.write_text(path.read_text().replace("100\t.", "100\trs1"))
    cluster.ingest_batch("intact", path, wait=True)
    cluster.stop_cluster()
    for chunk in list_chunks(cluster):
        if chunk.stripe in {tile.stripe for tile in tiles}:
            chunk.path.unlink()
    cluster.start_cluster()
    wait_until(lambda: cluster.get_status()["unreadable_stripe_count"] == 1)
    cluster.run_command("withdraw", "--yes", "a0")
    for query in ("count -H --batch=intact", "view -H --split-alleles -sb0"):
        expected = cluster.run_command(*query.split(), "-rchr1:100").stdout
        for variant in ("chr1:100:A:G", "rs1"):
            assert cluster.run_command(*query.split(), "--variants", variant).stdout == expected
    weights_path = tmp_path / "weights.tsv"
    weights_path.write_text("id\teffect_allele\tweight\nchr1:100:A:G\tA\t3\n")
    score = cluster.run_command("score", "-H", "-sb0", "--weights", weights_path)
    assert score.stdout.split() == ["b0", "2", "3"]
    result = cluster.run_command("count", "-sb0", "--variants=chr1:200:A:G", check=False)
    assert result.returncode == 1 and 'batch "damaged"' in result.stderr


def assert_stored_rows(cluster, expected_by_batch):
    for name, expected in expected_by_batch.items():
        for command in ("view", "count"):
            assert list_positions(cluster, command, f"--batch={name}") == expected, name


def test_batches_of_an_earlier_release(start_cluster, tmp_path):
    """Regression test for S58. tests/fixtures/write_stored_private_variants.py has the records."""
    all_positions = [100, 200, 201, 300, 400]
    expected = dict.fromkeys(["erased-undeclared", "erased-missing"], all_positions)
    expected["erased-reference"] = [300, 400]
    directory = tmp_path / "stored"
    directory.mkdir()
    restore_deployment(ARCHIVE_PATH, directory)
    target = start_cluster(coordinator_options=OPTIONS)
    target.run_command("backup", "restore", "--yes", directory / "backup")
    assert_stored_rows(target, expected)
    target.wait_for_chunks()
    assert_stored_rows(target, expected)

    with lock_fixed_ports(), Cluster(directory, machine_count=7) as cluster:
        assert_stored_rows(cluster, expected)
        expected |= dict.fromkeys(["whole-undeclared", "whole-reference"], all_positions[1:])
        expected["whole-missing"] = all_positions
        names = [f"{name}-0" for name in expected if name.startswith("whole")]
        for _ in visit_erasure_states(cluster, *names):
            assert_stored_rows(cluster, expected)
        cluster.run_command("backup", "create", directory / "backup")
        lose_and_recover_catalog(cluster)
        assert_stored_rows(cluster, expected)

    target = start_cluster(coordinator_options=OPTIONS)
    target.run_command("backup", "restore", "--yes", directory / "backup")
    for _ in visit_erasure_states(target, "whole-undeclared-1", "whole-reference-1"):
        hidden = dict.fromkeys(["whole-undeclared", "whole-reference"], [200, 201, 400])
        assert_stored_rows(target, expected | hidden)
