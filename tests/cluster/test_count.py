"""`fidelis count` against bcftools and against counts worked out by hand."""

import json
import signal

import pytest

from harness import SHARED_INPUT_DIRECTORY, Cohort, run_program, split_records
from harness.public_inputs import ingest_public_file
from harness.scan_stats import disable_failover
from harness.split_cohort import trim_allele

COHORT = Cohort(samples_per_batch=150, site_count=3000, gene_count=3)
SMALL_TILES = ("--samples-per-tile", 32, "--extent-size", 1)
REAL_FILES = sorted((SHARED_INPUT_DIRECTORY / "public" / "real").glob("*.[vb]cf*"))
HEADER = """##fileformat=VCFv4.2
##contig=<ID=contig1,length=10000>
##INFO=<ID=END,Number=1,Type=Integer,Description="End">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Depth">
#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t"""


def read_counts(cluster, *arguments):
    header, *lines = cluster.run_command("count", *arguments).stdout.splitlines()
    return [dict(zip(header[1:].split("\t"), line.split("\t"), strict=True)) for line in lines]


def read_bcftools_counts(path, *arguments):
    """Returns a sorted tuple per ALT allele from `bcftools view ARGUMENTS | +fill-tags`."""
    text = run_program("bcftools", "view", *arguments, path).stdout
    # The plugin refuses contigs that the header lacks, and ignores repeated ones.
    contigs = {line.split("\t", 1)[0] for line in split_records(text)[1:]}
    contig_lines = "".join(f"\n##contig=<ID={contig}>" for contig in contigs)
    text = text.replace("\n#CHROM", contig_lines + "\n#CHROM", 1)
    tags = "AC,AN,AC_Het,AC_Hom,AC_Hemi,NS"
    text = run_program("bcftools", "+fill-tags", "--", "-t", tags, input=text).stdout
    columns = "%CHROM %POS %REF %AN %NS %ALT %AC %AC_Het %AC_Hom %AC_Hemi\n"
    counts = []
    for line in run_program("bcftools", "query", "-f", columns, input=text).stdout.splitlines():
        contig, position, reference, number, called, *lists = line.split()
        for alternate, *values in zip(*(text.split(",") for text in lists), strict=True):
            if alternate != ".":
                allele = trim_allele(int(position), reference, alternate)
                counts.append((contig, *allele, int(number), int(called), *map(int, values)))
    return sorted(counts)


def convert_to_bcftools_counts(rows):
    counts = []
    for row in rows:
        copies, number, het, hom, hemi, others = (
            int(row[name]) for name in ("AC", "AN", "N_HET", "N_HOM", "N_HEMI", "N_NONCARRIER")
        )
        allele = (row["CHROM"], int(row["POS"]), row["REF"], row["ALT"])
        counts.append((*allele, number, het + hom + hemi + others, copies, het, 2 * hom, hemi))
    return sorted(counts)


def write_batch(path, samples, records):
    """Each record is "POS REF ALT INFO FORMAT CALL..."."""
    lines = [HEADER + "\t".join(samples)]
    for record in records:
        position, reference, alternate, *rest = record.split()
        lines.append("\t".join(["contig1", position, ".", reference, alternate, ".", ".", *rest]))
    path.write_text("\n".join(lines) + "\n")
    return path


@pytest.fixture(scope="module")
def cohort_path(tmp_path_factory):
    return COHORT.write_batch(tmp_path_factory.mktemp("cohort"))


@pytest.fixture(scope="module")
def store(start_module_cluster, cohort_path, tmp_path_factory):
    cluster = start_module_cluster(machine_count=10)
    cluster.ingest_batch("cohort", *SMALL_TILES, cohort_path)
    directory = tmp_path_factory.mktemp("batches")
    first_records = [
        "100 A G . GT 0/1 1/1",
        "200 CAT CGT,C . GT 1/2 ./.",
        "300 T C . GT 1 ./1",
        "300 T C . GT 0/0 0/0/1",
        "400 G <DEL> END=450 GT 0/1 0/0",
        "500 G A . DP 3 4",
        "600 G . . GT 0/0 0/0",
    ]
    second_records = [
        "100 A T,G . GT 2/2 0/1 0/0",
        "201 A G . GT 0/0 0/1 0/0",
        "300 T C . GT 0/0 0/0 0/0",
        "400 G <DEL> END=460 GT 0/0 1/1 0/0",
    ]
    cluster.ingest_batch("a", write_batch(directory / "a.vcf", ["a1", "a2"], first_records))
    cluster.ingest_batch("b", write_batch(directory / "b.vcf", ["b1", "b2", "b3"], second_records))
    cluster.wait_for_chunks()
    return cluster


@pytest.fixture(scope="module")
def real_store(start_module_cluster):
    return start_module_cluster()


@pytest.mark.parametrize(
    "selection",
    [
        (),
        ("-r", "chr17:43050000-43150000,chr19"),
        ("-s", "S0000140"),
        ("-s", ",".join(COHORT.get_sample_names()[::-3])),
    ],
    ids=["all", "regions", "one_sample", "subset"],
)
def test_counts_equal_bcftools(store, cohort_path, tmp_path, selection):
    stats_path = tmp_path / "stats.json"
    with disable_failover(store):
        rows = read_counts(store, "--batch", "cohort", "--stats", stats_path, *selection)
    assert len(rows) > 500
    assert convert_to_bcftools_counts(rows) == read_bcftools_counts(cohort_path, *selection)
    assert json.loads(stats_path.read_text())["fallback_tile_count"] == 0


def test_carriers_equal_bcftools(store, cohort_path):
    samples = ",".join(COHORT.get_sample_names()[5::2])
    split_text = run_program("bcftools", "norm", "-m-", cohort_path).stdout
    query = ("-s", samples, "-i", 'GT~"1"', "-f", "%CHROM %POS %REF %ALT[ %SAMPLE]\n")
    expected = []
    for line in run_program("bcftools", "query", *query, input=split_text).stdout.splitlines():
        contig, position, reference, alternate, *carriers = line.split()
        expected.append((contig, *trim_allele(int(position), reference, alternate), carriers))
    actual = [
        (row["CHROM"], int(row["POS"]), row["REF"], row["ALT"], row["CARRIERS"].split(","))
        for row in read_counts(store, "-s", samples, "--carriers", "--non-reference")
    ]
    assert sorted(actual) == sorted(expected)


def test_alleles_are_counted_across_rows_and_batches(store):
    output = store.run_command("count", "--batch", "a,b", "--carriers", "-H").stdout
    assert [" ".join(line.split("\t")[1:]) for line in output.splitlines()] == [
        "100 A G 5 10 0.5 1 2 0 2 0 0 100 a1,a2,b1 0 0",
        "100 A T 1 10 0.1 1 0 0 4 0 0 100 b2 2 0",
        "200 CAT C 1 2 . 1 0 0 0 1 3 202 a1 0 0",
        "201 A G 2 8 0.25 2 0 0 2 1 0 201 a1,b2 0 0",
        "300 T C 2 8 . 0 0 2 3 0 0 300 a1,a2 0 0",
        "300 T C 1 5 . 1 0 0 1 0 3 300 a2 0 0",
        "400 G <DEL> 1 4 . 1 0 0 1 0 3 450 a1 0 0",
        "400 G <DEL> 2 6 . 0 1 0 2 0 2 460 b2 0 0",
        "500 G A 0 0 . 0 0 0 0 2 3 500 . 0 0",
    ]


def test_region_selects_normalized_alleles(store):
    rows = read_counts(store, "--batch", "a,b", "-r", "contig1:200")
    assert [(row["POS"], row["ALT"]) for row in rows] == [("200", "C")]
    rows = read_counts(store, "-r", "contig1:201")
    assert [(row["ALT"], row["N_UNLISTED"]) for row in rows] == [("C", "153"), ("G", "150")]


def test_refused_selection_leaves_the_output_file(store, tmp_path):
    path = tmp_path / "counts.tsv"
    path.write_text("earlier")
    result = store.run_command("count", "-s", "S000014", "-o", path, check=False)
    assert result.returncode != 0
    assert "did you mean" in result.stderr
    assert path.read_text() == "earlier"


@pytest.mark.parametrize("path", REAL_FILES, ids=lambda path: path.name)
def test_real_files_equal_bcftools(real_store, path):
    ingest_public_file(real_store, "real", path)
    try:
        rows = read_counts(real_store)
    finally:
        real_store.run_command("withdraw", "--yes", "--batch", "real")
    assert convert_to_bcftools_counts(rows) == read_bcftools_counts(path)


def test_counts_survive_three_lost_machines_during_the_lag(start_cluster, cohort_path, tmp_path):
    cluster = start_cluster(machine_count=10)
    cluster.run_command("admin", "pause-maintenance")
    cluster.ingest_batch("cohort", *SMALL_TILES, cohort_path)
    expected = read_counts(cluster, "--carriers")
    assert convert_to_bcftools_counts(expected) == read_bcftools_counts(cohort_path)
    *_, first, second, third = cluster.get_machine_names()
    cluster.kill_machines([first, second])
    cluster.signal_machines([third], signal.SIGSTOP)
    stats_path = tmp_path / "stats.json"
    assert read_counts(cluster, "--carriers", "--stats", stats_path) == expected
    assert json.loads(stats_path.read_text())["fallback_tile_count"] > 0
    cluster.kill_machines([third])
