"""`calls`, `count --groups` and `view` under masks and --max-af, against a model of the matrix."""

import gzip
import json
import signal

import pytest

from harness import Cohort, run_program
from harness.literal_batches import LiteralBatches
from harness.masked_cohort import KEYS, SAMPLES, Filters, MaskedCohort, format_genotype
from harness.scan_stats import disable_failover
from harness.split_cohort import trim_allele

COHORT = MaskedCohort(seed=1)
ALL_FILTERS = Filters(min_gq=20, min_dp=10, max_af=0.05)
FILTERS = [Filters(), Filters(min_gq=0), Filters(min_dp=10), Filters(max_af=0.025), ALL_FILTERS]
# The memory limit cuts the query into many requests.
EXECUTIONS = [
    (SAMPLES, ["--layout=position"]),
    (SAMPLES[::3], ["--layout=sample", "--memory-limit=200K", "-s", ",".join(SAMPLES[::3])]),
]
GROUPS = {"cases": SAMPLES[::2], "controls": SAMPLES[1:-3:2], "one tile": SAMPLES[12:14]}


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    COHORT.ingest_batches(cluster, tmp_path_factory.mktemp("input"))
    cluster.wait_for_chunks()
    return cluster


@pytest.fixture(scope="module")
def empty_store(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def batches(empty_store, tmp_path):
    batches = LiteralBatches(empty_store, tmp_path)
    yield batches
    batches.withdraw_batches()


@pytest.fixture
def groups_path(tmp_path):
    rows = [f"{sample}\t{group}\n" for group, samples in GROUPS.items() for sample in samples[::-1]]
    (tmp_path / "groups.tsv").write_text("".join(["sample\tgroup\n", *rows, rows[0]]))
    return tmp_path / "groups.tsv"


def read_table(cluster, *arguments):
    header, *lines = cluster.run_command(*arguments).stdout.splitlines()
    return [dict(zip(header[1:].split("\t"), line.split("\t"), strict=True)) for line in lines]


def get_allele(row):
    return int(row["POS"]), row["ALT"]


def assert_calls(cluster, samples, filters, *options):
    rows = read_table(cluster, "calls", "--fields=GT,AD,DP,GQ", *filters.list_flags(), *options)
    assert sorted(list(row.values()) for row in rows) == COHORT.list_calls(samples, filters)
    return rows


def assert_group_counts(cluster, groups, filters, *options):
    rows = read_table(cluster, "count", "--carriers", *filters.list_flags(), *options)
    assert sorted(rows, key=get_allele) == [
        COHORT.count_allele(*allele, samples, filters) | {"GROUP": group}
        for allele in COHORT.list_alleles(sorted(set().union(*groups.values())), filters)
        for group, samples in groups.items()
    ]


@pytest.mark.parametrize("filters", FILTERS, ids=lambda filters: "".join(filters.list_flags()))
@pytest.mark.parametrize(("samples", "options"), EXECUTIONS, ids=["position", "sample"])
def test_calls_count_and_view_equal_the_model(store, tmp_path, samples, options, filters):
    with disable_failover(store):
        calls = assert_calls(store, samples, filters, *options, "--stats", tmp_path / "stats.json")
    stats = json.loads((tmp_path / "stats.json").read_text())
    assert (stats["call_count"], stats["fallback_tile_count"]) == (len(calls), 0)
    options = [*options, *filters.list_flags()]
    alleles = list(COHORT.list_alleles(samples, filters))
    assert len(alleles) > 300

    counts = read_table(store, "count", "--carriers", *options)
    expected = [COHORT.count_allele(*allele, samples, filters) for allele in alleles]
    assert sorted(counts, key=get_allele) == expected
    assert [(get_allele(row), row["SAMPLE"]) for row in calls] == [
        (get_allele(row), name)
        for row in counts
        for name in row["CARRIERS"].split(",")
        if name != "."
    ]

    records = store.view_records("-H", "--split-alleles", "--fields=GT", *options)
    for record, row in zip(records, counts, strict=True):
        _, position, _, _, alternate, _, _, info, _, *cells = record.split("\t")
        assert (position, alternate) == (row["POS"], row["ALT"])
        assert info.startswith(f"AC={row['AC']};AN={row['AN']};")
        for sample, cell in zip(samples, cells, strict=True):
            origin, bases = COHORT.resolve_call(*get_allele(row), sample, filters)
            if origin == "listed":
                assert cell == format_genotype(bases, "A" + alternate), (record, sample)
            else:
                assert cell.count("0") == len(bases.replace(".", "")), (record, sample)


@pytest.mark.parametrize("filters", [Filters(), ALL_FILTERS], ids=["all", "filtered"])
@pytest.mark.parametrize("layout", ["position", "sample"])
def test_groups_equal_the_model(store, groups_path, layout, filters):
    assert_group_counts(store, GROUPS, filters, "--groups", groups_path, "--layout", layout)


def test_selected_samples_narrow_the_groups(store, groups_path):
    kept = SAMPLES[:12] + SAMPLES[30:40]
    groups = {group: [name for name in names if name in kept] for group, names in GROUPS.items()}
    for names in (",".join(kept), "^" + ",".join(set(SAMPLES).difference(kept))):
        assert_group_counts(store, groups, ALL_FILTERS, "--groups", groups_path, "-s", names)
    groups_path.write_text(groups_path.read_text() + "stranger\tcases\n")
    with pytest.raises(RuntimeError, match="stranger"):
        store.run_command("count", "--groups", groups_path)
    assert_group_counts(store, GROUPS, Filters(), "--groups", groups_path, "--force-samples")


@pytest.fixture
def read_stats(store, tmp_path):
    def read_stats(*options):
        with disable_failover(store):
            store.run_command("calls", "--stats", tmp_path / "stats.json", *options)
        return json.loads((tmp_path / "stats.json").read_text())

    return read_stats


def test_memory_limit_cuts_the_requests(read_stats):
    whole, cut = read_stats(), read_stats("--memory-limit=200K")
    assert cut["tile_request_count"] > 5 * whole["tile_request_count"]
    assert cut["call_count"] == whole["call_count"]


def test_only_the_calls_of_rare_alleles_are_received(read_stats):
    assert 0 < read_stats("--max-af=0.015")["call_bytes"] < read_stats()["call_bytes"] / 3
    assert read_stats("--max-af=0")["call_bytes"] == 0


def test_output_options(store, tmp_path):
    text = store.run_command("calls").stdout
    assert text.startswith("#CHROM\tPOS\tREF\tALT\tSAMPLE\tGT\tAD\tDP\tGQ\tMIN_DP\n")
    store.run_command("calls", "-o", tmp_path / "calls.tsv.gz")
    assert gzip.decompress((tmp_path / "calls.tsv.gz").read_bytes()).decode() == text
    rows = [line.split("\t") for line in text.splitlines()[1:]]
    lines = store.run_command("calls", "-H", "--fields=GQ,AD").stdout.splitlines()
    assert lines == ["\t".join([*row[:5], row[8], row[6]]) for row in rows]
    assert store.run_command("calls", "-r", "chr1:1").stdout == text.splitlines(keepends=True)[0]


def test_bad_options_are_refused_and_leave_the_output_file(store, groups_path, tmp_path):
    many_path = tmp_path / "many.tsv"
    many_path.write_text("".join(f"{SAMPLES[0]}\tg{index}\n" for index in range(1025)))
    text = groups_path.read_text()
    output_path = tmp_path / "output"
    output_path.write_text(text)
    for arguments, message in [
        (["calls", "--fields=GT,GQQ"], 'unknown FORMAT field "GQQ"'),
        (["calls", "--fields=DP,DP"], "listed twice"),
        (["calls", "--max-af=5"], "not from 0 to 1"),
        (["count", "--max-af=nan"], "not from 0 to 1"),
        (["calls", "--min-gq=-1"], "Could not convert"),
        (["calls", "--min-dp", ""], "the value is empty"),
        (["view", "--min-gq=1", "--fields=DP"], "change only GT"),
        (["count", "--groups", many_path], "1025 groups; the limit is 1024"),
        (["count", "--groups", groups_path, "-s", SAMPLES[-1]], "is in no group"),
        (["count", "--groups", output_path], "are the same file"),
    ]:
        with pytest.raises(RuntimeError, match=message):
            store.run_command(*arguments, "-o", output_path)
        assert output_path.read_text() == text


def test_one_batch_equals_bcftools(batches, empty_store, tmp_path):
    path = Cohort(samples_per_batch=300, site_count=2000).write_batch(tmp_path)
    empty_store.ingest_batch("cohort", "--samples-per-tile=128", path)
    batches.names.append("cohort")
    options = ["--min-gq=40", "--min-dp=25"]
    expression = 'FMT/GQ<40 | FMT/DP<25 | FMT/GQ="." | FMT/DP="."'
    masked = run_program("bcftools", "+setGT", path, "--", "-tq", "-n.", "-i", expression).stdout
    masked = run_program("bcftools", "+fill-tags", "--", "-t", "AC,AN", input=masked).stdout
    rare = run_program("bcftools", "view", "-H", "--max-af=0.0301", input=masked).stdout
    expected = [line.split("\t") for line in rare.splitlines()]
    for form in ([], ["--merge-alleles"]):
        rows, _ = batches.run_query("view", *options, "--max-af=0.0301", *form)
        assert [row[:7] + row[8:] for row in rows] == [row[:7] + row[8:] for row in expected]

    split = run_program("bcftools", "norm", "-m-", input=masked).stdout
    columns = "[%CHROM %POS %REF %ALT %SAMPLE %GT %AD %DP %GQ %PL\n]"
    lines = run_program("bcftools", "query", "-i", 'GT~"1"', "-f", columns, input=split).stdout
    expected = [
        [contig, *map(str, trim_allele(int(position), reference, alternate)), *fields]
        for contig, position, reference, alternate, *fields in map(str.split, lines.splitlines())
    ]
    assert len(expected) > 5000
    assert sorted(batches.run_query("calls", *options)[0]) == sorted(expected)


def test_max_af_is_refused_where_af_is_undefined(batches):
    batches.add_batch(["10 A G . . GT 0/1 0/0", "20 A G . . GT 0/1 0/0"])
    batches.add_batch(["20 A T,G . . GT 1/2 0/0"])
    for command in ("view", "count", "calls"):
        options = [command, "--max-af=0.125", "-r", "chr1:10"]
        with pytest.raises(RuntimeError, match=r"AF of chr1:10.*--unlisted reference"):
            batches.run_query(*options)
        assert batches.run_query(*options, "--unlisted=missing") == ([], "")
        assert len(batches.run_query(*options, "--unlisted=reference")[0]) == 1
        with pytest.raises(RuntimeError, match="FORMAT/GQ, which no selected batch defines"):
            batches.run_query(command, "--min-gq=1")
    with pytest.raises(RuntimeError, match=r"AF of chr1:20.*--split-alleles"):
        batches.view_cells("--max-af=0.125", "-r", "chr1:20")
    assert batches.view_cells("--max-af=0.125", "-r", "chr1:20", "--split-alleles", "-G") == [
        "20 T"
    ]
    assert batches.run_query("calls")[1] == ""


def test_masked_carrier_of_an_overlapping_allele_is_not_reference(batches):
    batches.add_batch(["50 A G . . GT:GQ 0/1:99"], keys=KEYS)
    deletion = "10 A <DEL> . END=90 GT:GQ 0/1:5 0/0:5 0/0:99"
    batches.add_batch([deletion], "--unlisted=reference", keys=KEYS)
    batches.add_batch(["50 A G . . GT 1|1"])
    options = ["--min-gq=20", "--absent-mask-field=mask", "-r", "chr1:50"]
    assert batches.view_cells(*options, "--fields=GT")[1] == "50 G 0/1 ./. 0/0 0/0 ./."
    assert batches.count_alleles(*options)[1] == "50 G 1 6 . 2 0 0 2"


def test_end_tells_symbolic_alleles_apart(batches):
    batches.add_batch(["10 A <DEL> . END=50 GT 0/1 0/0", "10 A <DEL> . END=90 GT 0/0 1/1"])
    rows, _ = batches.run_query("calls", "--fields=END,GT")
    assert [[row[1], row[3], *row[5:]] for row in rows] == [
        ["10", "<DEL>", "50", "0/1"],
        ["10", "<DEL>", "90", "1/1"],
    ]


def test_local_alleles_and_fields_that_cannot_be_split(batches):
    keys = ["LGT 1 String", "LA . Integer", "LAD . Integer", "GQ 1 Float", "DS 1 Float"]
    cells = "LGT:LA:LAD:GQ:DS 1|2:0,1,2:1,4,5:20.5:1 0/1:0,2:3,6:19.5:1"
    batches.add_batch([f"10 A T,C . . {cells}"], keys=[f"FORMAT {key}" for key in keys])
    rows, _ = batches.run_query("calls", "--fields=GT,LAD,GQ", "--min-gq=20")
    assert [" ".join([row[3], *row[5:]]) for row in rows] == ["T 1|0 1,4 20.5", "C 0|1 1,5 20.5"]
    with pytest.raises(RuntimeError, match="chr1:10: cannot remap FORMAT/DS"):
        batches.run_query("calls")


def test_fields_without_a_position_major_copy(batches, empty_store):
    batches.add_batch(["10 A G . . GT:GQ 0/1:30 1/1:3"], "--position-fields=GT", keys=KEYS)
    empty_store.wait_for_chunks()
    assert [row[5:] for row in batches.run_query("calls", "--fields=GQ")[0]] == [["30"], ["3"]]
    assert batches.view_cells("--min-gq=20", "--fields=GT") == ["10 G 0/1 ./."]
    for arguments in (["calls"], ["count", "--min-gq=20"], ["view", "--min-gq=20", "--fields=GT"]):
        with pytest.raises(RuntimeError, match="no position-major copy"):
            batches.run_query(*arguments, "--layout=position")


@pytest.mark.parametrize("fault", ["machines_down", "corrupt_chunks"])
def test_answers_survive_three_faulty_machines(start_cluster, groups_path, tmp_path, fault):
    cluster = start_cluster()
    # Without the second layout, only parity can replace a chunk.
    cluster.run_command("admin", "pause-maintenance")
    COHORT.ingest_batches(cluster, tmp_path)
    machines = cluster.get_machine_names()[-3:]
    if fault == "machines_down":
        cluster.kill_machines(machines[:2])
        cluster.signal_machines(machines[2:], signal.SIGSTOP)
    else:
        # A restart empties the nodes' caches.
        cluster.kill_machines(machines)
        for machine in machines:
            for path in cluster.get_machine_directory(machine).glob("chunks/*/*.chunk"):
                content = bytearray(path.read_bytes())
                for offset in range(100, len(content) - 4096, 4096):
                    content[offset] ^= 0x10
                path.write_bytes(content)
        cluster.start_cluster()
    stats_path = tmp_path / "stats.json"
    assert_calls(cluster, SAMPLES, ALL_FILTERS, "--stats", stats_path)
    assert json.loads(stats_path.read_text())["fallback_tile_count"] > 0
    assert_group_counts(
        cluster, GROUPS, ALL_FILTERS, "--groups", groups_path, "--stats", stats_path
    )
    assert json.loads(stats_path.read_text())["fallback_tile_count"] > 0
    cluster.kill_machines(machines[2:])
