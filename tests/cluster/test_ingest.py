"""What `fidelis ingest` accepts, refuses and stores."""

import gzip
import os
import signal
import subprocess

import pytest

from harness import Cohort, read_bcftools_records, run_program
from harness.deployment import end_servers
from harness.ingest_checks import (
    assert_both_layouts_return,
    assert_refused,
    ingest_with_stats,
    list_batch_names,
    withdraw_batches_at_exit,
)

META_LINES = """##fileformat=VCFv4.3
##contig=<ID=chr3,length=9000000>
##contig=<ID=chr4,length=8000000>
##INFO=<ID=END,Number=1,Type=Integer,Description="End">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Depth">
##FORMAT=<ID=PL,Number=G,Type=Integer,Description="Likelihoods">
"""
MANY_TILE_OPTIONS = ("--samples-per-tile=32", "--extent-size=1")


def format_vcf(records, samples="P1 P2", meta_lines=META_LINES):
    """Spaces in `samples` and `records` stand for tabs."""
    lines = [f"#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT {samples}", *records]
    return meta_lines + "".join(line.replace(" ", "\t") + "\n" for line in lines)


def format_snp(position, reference="C", contig="chr3"):
    return f"{contig} {position} . {reference} T . . . GT:DP 0/1:11 1/1:12"


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster(machine_count=10)


@pytest.fixture
def store(shared_cluster):
    with withdraw_batches_at_exit(shared_cluster):
        yield shared_cluster


@pytest.fixture
def write_vcf(tmp_path):
    def write_file(records, *arguments, **options):
        path = tmp_path / f"input-{len(list(tmp_path.iterdir()))}.vcf"
        path.write_text(format_vcf(records, *arguments, **options))
        return path

    return write_file


@pytest.fixture(scope="module")
def cohort_path(tmp_path_factory):
    return Cohort(100, 6000, gene_count=3).write_batch(tmp_path_factory.mktemp("cohort"))


def test_irregular_records_are_returned_unchanged(store, write_vcf):
    path = write_vcf(
        [
            "chr4 0 telomere N <TEL> . . . GT . ./.",
            "chr4 50 ploidy C T 7.5 PASS . GT:PL 1:40,0 0|1/1:9,8,7,6",
            "chr4 60 first C T . . . GT:DP ./1:. 1|0:70000",
            "chr4 60 longer CA C . . . DP 1 2",
            "chr4 60 second C T . . . GT:DP 0/0:3 1/1",
            "chr4 70 lengths C T,G . . . GT:PL 1/2:5,0,5 0/0:0,1,2,3,4,5,6,7",
            "chr3 10 block G . . . END=500 GT:DP 0/0:20 0/0:21",
        ]
    )
    store.ingest_batch("irregular", path)
    assert_both_layouts_return(store, read_bcftools_records(path))


def test_region_finds_a_deletion_that_starts_in_an_earlier_site_group(store, write_vcf):
    deletion = "chr3 5 deletion C <DEL> . . END=4000000 GT:DP 0/1:3 0/0:4"
    path = write_vcf([deletion, *map(format_snp, range(100, 3_000_000, 50))])
    assert ingest_with_stats(store, "sv", path, "--extent-size=1")["site_group_count"] > 1
    expected = format_vcf([deletion, format_snp(2_999_950)], meta_lines="")
    assert_both_layouts_return(store, expected.splitlines(), "-r", "chr3:2999950-3000100")


@pytest.mark.parametrize("output_type", ["v", "z", "u"])
def test_stdin_is_read_in_every_format(store, cohort_path, output_type, tmp_path):
    content = run_program("bcftools", "view", f"-O{output_type}", cohort_path, text=False).stdout
    store.run_command("ingest", "--batch=piped", "--commit-at-eof", "-", input=content, text=False)
    (tmp_path / "input").write_bytes(content)
    assert store.view_records() == read_bcftools_records(tmp_path / "input")


def test_compression_is_detected_from_the_content(store, write_vcf, tmp_path):
    plain_path = write_vcf([format_snp(10)])
    gzip_path = tmp_path / "gzip.vcf"
    gzip_path.write_bytes(gzip.compress(format_vcf([format_snp(20)]).encode()))
    store.ingest_batch("mixed", plain_path.rename(tmp_path / "plain.bcf"), gzip_path)
    assert store.view_records() == read_bcftools_records(write_vcf(map(format_snp, (10, 20))))


def test_files_may_come_in_any_order_of_regions_and_samples(store, cohort_path, tmp_path):
    samples = Cohort(100).get_sample_names()
    parts = [
        ("chr18,chr19", samples, "b"),
        ("chr17:43100001-", samples[::-1], "z"),
        ("chr17:1-43100000", samples[50:] + samples[:50], "b"),
    ]
    # bcftools rounds the Floats of the VCF part, so all parts are made from its text.
    source_path = tmp_path / "source.vcf"
    run_program("bcftools", "view", "-o", source_path, cohort_path)
    paths = [tmp_path / f"part-{index}" for index in range(len(parts))]
    for path, (targets, names, output_type) in zip(paths, parts, strict=True):
        options = ("-I", "-t", targets, "-s", ",".join(names), f"-O{output_type}", "-o", path)
        run_program("bcftools", "view", *options, source_path)
    store.ingest_batch("parts", *MANY_TILE_OPTIONS, *paths)
    assert_both_layouts_return(store, read_bcftools_records(source_path))


def test_batch_without_records_adds_its_samples(store, write_vcf):
    store.ingest_batch("empty", write_vcf([], "E1"))
    store.ingest_batch("full", write_vcf(["chr3 9 . C T . . . GT 0/1 1/1"]))
    assert store.view_records()[1].split("\t")[9:] == ["./.", "0/1", "1/1"]


def test_undeclared_keys_take_the_definitions_of_the_store(store, write_vcf):
    store.ingest_batch("declared", write_vcf([format_snp(10)]))
    record = "chrNew 5 . C T . Weak LANE=7 GT:DP:ZQ 0/1:4:x"
    path = write_vcf([record], "Q1", "##fileformat=VCFv4.2\n")
    warning = store.run_command("ingest", "--batch=bare", path).stderr
    assert "contig/chrNew, FILTER/Weak, INFO/LANE, FORMAT/GT, FORMAT/DP, FORMAT/ZQ" in warning
    header = store.run_command("view", "-h", "--batch=bare").stdout
    assert "ID=DP,Number=1,Type=Integer" in header
    assert "ID=ZQ,Number=.,Type=String" in header
    assert_both_layouts_return(store, read_bcftools_records(path), "--batch=bare")


@pytest.mark.parametrize("from_stdin", [False, True])
def test_truncated_input_leaves_its_names_free(store, cohort_path, tmp_path, from_stdin):
    content = cohort_path.read_bytes()
    path = tmp_path / "cut.bcf"
    eof_block_size = 28
    for size in (len(content) - eof_block_size, len(content) // 2):
        path.write_bytes(content[:size])
        name = "stdin" if from_stdin else "cut.bcf"
        assert_refused(store, path, name, "truncated", from_stdin=from_stdin)
    store.ingest_batch("another-name", cohort_path)
    assert store.view_records() == read_bcftools_records(cohort_path)


@pytest.mark.parametrize(
    ("records", "samples", "replacement", "message_parts"),
    [
        ([], "Q1 P2", ("", ""), ['"P2"', '"first"']),
        ([], "Q1 Q2", ("ID=chr", "ID="), ['"3"', '"chr3"']),
        ([format_snp(1, contig="4")], "Q1 Q2", ("##contig", "##other"), ['"4"', '"chr4"']),
        ([], "Q1 Q2", ("9000000", "9000001"), ["chr3", "9000000", "9000001"]),
        ([], "Q1 Q2", ("1,Type=Integer", "1,Type=Float"), ["DP", "Float", "Integer"]),
        ([format_snp(10, "G")], "Q1 Q2", ("", ""), ["chr3:10", "REF=G", "REF=C", '"first"']),
        ([format_snp(20, "CGG")], "Q1 Q2", ("", ""), ["chr3:20", "REF=CGG", "REF=CA"]),
        ([format_snp(9), format_snp(8)], "Q1 Q2", ("", ""), ["line 10", "chr3:8", "not sorted"]),
    ],
    ids=["sample", "prefix", "undeclared-prefix", "length", "type", "ref", "long-ref", "unsorted"],
)
def test_conflict_is_refused(store, write_vcf, records, samples, replacement, message_parts):
    store.ingest_batch("first", write_vcf([format_snp(10), format_snp(20, "CA")]))
    path = write_vcf(records, samples, META_LINES.replace(*replacement))
    assert_refused(store, path, *message_parts)
    compatible = [format_snp(10, "cTT"), format_snp(20, "N"), format_snp(20, "C")]
    store.ingest_batch("second", write_vcf(compatible, "Q1 Q2"))


def test_reference_conflict_is_found_in_the_last_of_many_pages(store, write_vcf):
    records = [format_snp(position) for position in range(1, 20000)]
    store.ingest_batch("first", write_vcf([*records, format_snp(20000)]))
    assert_refused(store, write_vcf([*records, format_snp(20000, "A")], "Q1 Q2"), "chr3:20000")


def test_retry_succeeds_only_with_the_same_content(store, cohort_path, tmp_path):
    text_path, bcf_path = tmp_path / "week.vcf", tmp_path / "week.bcf"
    run_program("bcftools", "view", "-o", text_path, cohort_path)
    run_program("bcftools", "view", "-Ob", "-o", bcf_path, text_path)
    assert not ingest_with_stats(store, "week", bcf_path)["was_already_stored"]
    retry = ingest_with_stats(store, "week", text_path, *MANY_TILE_OPTIONS)
    assert (retry["was_already_stored"], retry["written_bytes"]) == (True, 0)

    text_path.write_text(text_path.read_text()[:-1] + "1\n")
    result = store.run_command("ingest", "--batch=week", text_path, check=False)
    assert result.returncode == 1
    assert "different content" in result.stderr
    assert store.view_records() == read_bcftools_records(bcf_path)


def start_stopped_ingest(store, directory, failpoint, *arguments):
    """Returns an ingest that has stopped itself at `failpoint`."""
    (directory / failpoint).write_text("pause")
    environment = {**store.environment, "FIDELIS_FAILPOINT_DIRECTORY": str(directory)}
    process = store.start_command(
        "ingest", *arguments, env=environment, stderr=subprocess.PIPE, text=True
    )
    os.waitpid(process.pid, os.WUNTRACED)
    assert (directory / f"{failpoint}.hit").exists()
    return process


def test_batch_committed_during_the_ingest_is_compared_too(store, write_vcf, tmp_path):
    path = write_vcf([format_snp(10, "G")], "Q1 Q2")
    process = start_stopped_ingest(store, tmp_path, "ingest.before_commit", "--batch=slow", path)
    store.ingest_batch("fast", write_vcf([format_snp(10)]))
    process.send_signal(signal.SIGCONT)
    assert "REF conflict at chr3:10" in process.communicate()[1]
    assert list_batch_names(store) == ["fast"]


def test_interrupt_frees_the_names_while_stdin_is_open(store, cohort_path):
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as reader, open(write_descriptor, "wb", 0) as writer:
        process = store.start_command(
            "ingest", "--batch=stalled", "--commit-at-eof", "-", stdin=reader
        )
        # The write returns once most of it is read, which follows the reservation.
        writer.write(run_program("bcftools", "view", "-Ou", cohort_path, text=False).stdout)
        assert_refused(store, cohort_path, "reserved")
        process.send_signal(signal.SIGINT)
        assert process.wait() == 130
    store.ingest_batch("next", cohort_path)
    assert list_batch_names(store) == ["next"]


def kill_nodes(cluster, machines):
    """Leaves the coordinators running."""
    end_servers(cluster, machines, "node*", signal.SIGKILL)


def test_node_that_fails_after_placement_is_replaced(start_cluster, cohort_path, tmp_path):
    cluster = start_cluster(machine_count=10)
    arguments = ("--batch=week", *MANY_TILE_OPTIONS, cohort_path)
    process = start_stopped_ingest(cluster, tmp_path, "ingest.stripe_placed", *arguments)
    # Every stripe uses 7 of the 10 nodes, and several are placed before the failure is known.
    kill_nodes(cluster, cluster.get_machine_names()[:3])
    process.send_signal(signal.SIGCONT)
    messages = process.communicate()[1]
    assert process.returncode == 0, messages
    assert "again" in messages
    assert cluster.view_records() == read_bcftools_records(cohort_path)


def test_ingest_continues_after_an_outage_of_every_node(store, cohort_path, tmp_path):
    arguments = ("--batch=week", cohort_path)
    process = start_stopped_ingest(store, tmp_path, "ingest.stripe_placed", *arguments)
    kill_nodes(store, store.get_machine_names())
    process.send_signal(signal.SIGCONT)
    assert any("again" in line for line in process.stderr)
    store.start_cluster()
    messages = process.communicate()[1]
    assert process.returncode == 0, messages
    assert store.view_records() == read_bcftools_records(cohort_path)


def test_position_fields_store_less_and_return_the_same(store, cohort_path):
    result = store.run_command(
        "ingest", "--batch=a", "--position-fields=gt", cohort_path, check=False
    )
    assert result.returncode == 1
    assert 'did you mean "GT"' in result.stderr

    sizes = ingest_with_stats(store, "a", "--position-fields=GT", cohort_path)["stored_bytes"]
    assert sizes["position_major"] < sizes["sample_major"] / 4
    assert store.view_records() == read_bcftools_records(cohort_path)
    genotypes = store.view_records("--fields=GT", "--layout=sample")
    assert_both_layouts_return(store, genotypes, "--fields=GT")


def test_field_that_first_occurs_late_starts_a_site_group(store, tmp_path):
    path = tmp_path / "late.vcf"
    header = (
        "##fileformat=VCFv4.2\n##contig=<ID=chr1>\n"
        '##FORMAT=<ID=GT,Number=1,Type=String,Description="">\n'
        '##FORMAT=<ID=DP,Number=1,Type=Integer,Description="">\n'
        '##FORMAT=<ID=GQ,Number=1,Type=Integer,Description="">\n'
        "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tA\tB\n"
    )
    # DP occurs within the first segment of 4,096 sites, and GQ after it.
    calls = {2000: "GT:DP\t0/1:7\t0/0:9", 6000: "GT:GQ\t1/1:30\t0/1:40"}
    default_call = "GT\t0/0\t0/1"
    path.write_text(
        header
        + "".join(
            f"chr1\t{position}\t.\tA\tC\t.\t.\t.\t{calls.get(position, default_call)}\n"
            for position in range(1, 7000)
        )
    )
    assert ingest_with_stats(store, "a", path)["site_group_count"] == 2
    assert_both_layouts_return(store, read_bcftools_records(path))


def test_record_beyond_the_memory_limit_is_refused(store, tmp_path):
    path = tmp_path / "wide.vcf"
    path.write_text(
        "##fileformat=VCFv4.2\n##contig=<ID=chr1>\n"
        '##FORMAT=<ID=XS,Number=1,Type=String,Description="">\n'
        "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tA\n"
        f"chr1\t1\t.\tA\tC\t.\t.\t.\tXS\t{'x' * (17 << 20)}\n"
    )
    result = store.run_command("ingest", "--batch=a", "--memory-limit=256M", path, check=False)
    assert result.returncode == 1
    assert "memory-limit is too low" in result.stderr


def test_spilled_ingest_writes_each_primary_chunk_once(store, tmp_path):
    # A segment of these records exceeds its share of the limit, so cells are spilled too.
    path = Cohort(1200, 10000).write_batch(tmp_path, index=False)
    stats = ingest_with_stats(
        store, "a", path, "--memory-limit=256M", "--spill-directory", tmp_path
    )
    sizes = stats["stored_bytes"]
    assert stats["spilled_bytes"] > 2 * sizes["sample_major"]
    assert stats["written_bytes"] == sizes["sample_major"] + sizes["site"] // 2 + sizes["parity"]
    assert list(tmp_path.iterdir()) == [path]
    selection = ("-I", "-s", "S0000000,S0001199")
    expected = [line.split("\t")[8:] for line in read_bcftools_records(*selection, path)]
    assert [line.split("\t")[8:] for line in store.view_records(*selection[1:])] == expected


@pytest.mark.parametrize(
    "option", ["--memory-limit=1M", "--samples-per-tile=100000", "--spill-directory=/dev/null/x"]
)
def test_invalid_option_is_named(store, cohort_path, option):
    result = store.run_command("ingest", "--batch=a", option, cohort_path, check=False)
    assert result.returncode == 1
    assert option[2:].partition("=")[0] in result.stderr
