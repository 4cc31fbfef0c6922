"""The options that make an export ready for other tools, and Python's forms of the arguments."""

import json
import random
import sys

import pandas as pd
import pytest

import fidelis
from harness import Cohort, run_program
from harness.literal_batches import LiteralBatches
from harness.vcf_text import define_key, write_chr1_vcf, write_vcf

pytestmark = pytest.mark.shares_cluster

END_KEY = define_key("INFO", "END", 1, "Integer")
SAMPLES = ["101", "102", "103", "104"]


@pytest.fixture
def client(cluster, tmp_path):
    records = [
        "chr1 100 rs1 A G,T . . . GT 0/1 1/2 0/0 0/0",
        "chr1 200 . C <DEL> . . END=300 GT 0/0 0/1 0/0 0/0",
        "chr1 400 . G . . . . GT 0/0 0/0 0/0 0/0",
    ]
    path = write_chr1_vcf(tmp_path / "a.vcf", SAMPLES, records, [END_KEY])
    cluster.ingest_batch("a", "--allow-reused-names", path)
    return fidelis.connect(cluster.config_path, thread_count=2)


def list_ids(text):
    return [line.split()[2] for line in text.splitlines() if not line.startswith("#")]


@pytest.mark.parametrize("id_format", ["%CHROM:%POS:%REF:%ALT", r"+%CHROM\_%END\_%FIRST_ALT"])
def test_set_id_equals_bcftools_annotate(cluster, client, id_format):
    for options in ([], ["--split-alleles"], ["-s102", "--non-reference"], ["-G"]):
        text = cluster.run_command("view", *options).stdout
        expected = list_ids(run_program("bcftools", "annotate", "-I", id_format, input=text).stdout)
        arguments = ["view", *options, "--set-id", id_format]
        assert list_ids(cluster.run_command(*arguments).stdout) == expected
        binary = cluster.run_command(*arguments, "-Ou", text=False).stdout
        text = run_program("bcftools", "view", input=binary, text=False).stdout.decode()
        assert list_ids(text) == expected
    assert client.read(set_id="v%POS")["variant_id"].tolist() == ["v100", "v200", "v400"]
    for invalid_format in ("", "CHROM", "%QUAL", "%CHROM %POS"):
        result = cluster.run_command("view", "--set-id", invalid_format, check=False)
        assert (result.returncode, result.stdout) == (1, "")


def test_header_records_the_command(cluster, client, tmp_path):
    def list_lines(text):
        return [line for line in text.splitlines() if line.startswith("##fidelis_view")]

    version = cluster.run_command("--version").stdout.split()[1]
    options = ["-r", "chr1", "--split-alleles", "--min-ac=1", "--threads=1", "-h"]
    text = run_program(cluster.program_path, "view", *options, env=cluster.environment).stdout
    assert list_lines(text) == [
        f"##fidelis_viewVersion={version}",
        "##fidelis_viewCommand=view --regions=chr1 --min-ac=1 --split-alleles",
    ]
    assert not list_lines(cluster.run_command("view", "--no-version", "-h").stdout)
    client.export(tmp_path / "x.vcf", "chr1", min_ac=1)
    assert list_lines((tmp_path / "x.vcf").read_text()) == [
        f"##fidelis_viewVersion={version}",
        "##fidelis_viewCommand=export(regions='chr1', min_ac=1)",
    ]


def test_index_finds_what_the_index_of_bcftools_does(cluster, tmp_path):
    generator = random.Random(1)
    samples = [f"S{index}" for index in range(60)]
    records = []
    for contig, first_position in (("chr1", 1), ("chr2", 0)):
        for position in range(first_position, 3_000_000, 701):
            is_long = position > 0 and generator.random() < 0.02
            site = f"<DEL> . . END={position + 70_000}" if is_long else "G . . ."
            calls = " ".join(generator.choices(["0/0", "0/1"], k=len(samples)))
            records.append(f"{contig} {position} . A {site} GT {calls}")
    path = write_vcf(tmp_path / "a.vcf", samples, records, [END_KEY], ("chr0", "chr1", "chr2"))
    cluster.ingest_batch("a", "--allow-reused-names", path)
    starts = [generator.randrange(3_000_000) for _ in range(100)]
    regions = ",".join(f"chr{1 + start % 2}:{start}-{start + 2000}" for start in starts)

    def query_index(path):
        return [
            run_program("bcftools", "view", "-H", "-r", f"chr2:1-900,{regions}", path).stdout,
            run_program("bcftools", "index", "--stats", path).stdout,
        ]

    for name, option, suffix in (
        ("x.bcf", "-W", "csi"),
        ("x.vcf.gz", "--write-index", "csi"),
        ("x.vcf.gz", "--write-index=tbi", "tbi"),
        ("x.vcf.gz", "-W=tbi", "tbi"),
    ):
        cluster.run_command("view", "-o", tmp_path / name, option)
        assert [path.name for path in tmp_path.glob(f"{name}.*")] == [f"{name}.{suffix}"]
        actual = query_index(tmp_path / name)
        run_program("bcftools", "index", "-f", f"--{suffix}", tmp_path / name)
        assert actual == query_index(tmp_path / name)
        assert actual[0].count("\n") > 300
    cluster.run_command("view", "-rchr1:2-3", "-Wo", tmp_path / "empty.vcf.gz")
    assert run_program("bcftools", "index", "-n", tmp_path / "empty.vcf.gz").stdout == "0\n"
    for options in (["-Oz"], ["-o", tmp_path / "y.vcf"], ["-o", tmp_path / "y.pgen"]):
        assert (
            "--write-index needs" in cluster.run_command("view", "-W", *options, check=False).stderr
        )
    assert not list(tmp_path.glob("y.*"))


def test_psam_has_the_families_and_sexes_of_the_sample_table(cluster, client, tmp_path):
    expected = "#FID\tIID\tSEX\nF2\t103\t2\nF1\t101\t1\nF1\t102\tNA\n"
    for name, text in (
        ("a.csv", "Sex,IID,FID,BMI\nfemale,103,F2,20\nM,101,F1,21\nNA,102,F1,22\n"),
        ("a.fam", "F2 103 0 0 2 -9\nF1 101 0 0 1 -9\nF1 102 0 0 0 -9\n"),
    ):
        (tmp_path / name).write_text(text)
        cluster.run_command("view", "-S", tmp_path / name, "-o", tmp_path / "x.pgen")
        assert (tmp_path / "x.psam").read_text() == expected
        client.export(tmp_path / "y.pgen", samples_file=tmp_path / name)
        assert (tmp_path / "y.psam").read_text() == expected
    (tmp_path / "b.csv").write_text("IID,SEX\n101,XY\n")
    with pytest.raises(fidelis.InvalidArgumentError, match='SEX="XY"'):
        client.export(tmp_path / "z.pgen", samples_file=tmp_path / "b.csv")


@pytest.mark.parametrize("calls", ["0|1 ./.", "0|1 0/0"])
def test_derived_calls_are_phased_only_in_a_fully_phased_batch(cluster, tmp_path, calls):
    for name, samples, records in (
        ("a", ["A1", "A2"], [f"chr1 100 . A G . . . GT {calls}"]),
        ("b", ["B1"], ["chr1 100 . A T . . . GT 0/1", "chr1 200 . A T . . . GT 0/1"]),
    ):
        path = write_chr1_vcf(tmp_path / f"{name}.vcf", samples, records)
        cluster.ingest_batch(name, "--allow-reused-names", "--unlisted=reference", path)
    rows = [line.split()[9:] for line in cluster.view_records("-H", "--split-alleles")]
    if calls == "0|1 ./.":
        assert rows == [["0|1", "./.", "0/0"], ["0|0", "./.", "0/1"], ["0|0", "0|0", "0/1"]]
    else:
        assert rows == [["0|1", "0/0", "0/0"], ["0/0", "0/0", "0/1"], ["0/0", "0/0", "0/1"]]


def test_group_column_and_data_frames(cluster, client, tmp_path):
    table = pd.DataFrame({"FID": 0, "IID": [101, 102, 103, 104], "T2D": [1, 2, 2, 1]})
    table.to_csv(tmp_path / "groups.txt", sep=" ", index=False)
    arguments = ["count", "-H", "--variants=chr1:100:A:G", "--groups", tmp_path / "groups.txt"]
    assert "--group-column" in cluster.run_command(*arguments, check=False).stderr
    lines = cluster.run_command(*arguments, "--group-column=t2d").stdout.splitlines()
    assert [(row[4], row[-1]) for row in map(str.split, lines)] == [("1", "1"), ("1", "2")]
    variants = pd.DataFrame({"Chr": ["chr1"], "POS": [100], "REF": ["A"], "ALT": ["T"]})
    for groups in (table, tmp_path / "groups.txt"):
        counts = client.count(variants=variants, groups=groups, group_column="T2D")
        assert (counts["GROUP"].tolist(), counts["AC"].tolist()) == (["1", "2"], [0, 1])
    for samples in (table["IID"][::-1], table[["IID"]][::-1], [104.0, 103, "102", 101]):
        assert client.read(samples=samples)["sample_id"].tolist() == SAMPLES[::-1]
    assert len(client.count(min_gq=20.0, absent_mask_field="keep")["AC"]) == 3
    for options in (
        {"samples": table},
        {"samples": [None]},
        {"samples": b"101"},
        {"min_gq": 20.5},
        {"groups": table},
        {"groups": [101]},
        {"variants": table},
    ):
        with pytest.raises(fidelis.InvalidArgumentError):
            client.count(**options)


def test_regions_file_with_alleles_points_to_variants_file(cluster, client, tmp_path):
    for name, text, is_accepted in (
        ("a.tsv", "chr1\t100\tA\tG\n", True),
        ("a.bim", "chr1\trs1\t0\t100\tG\tA\n", False),
    ):
        (tmp_path / name).write_text(text)
        result = cluster.run_command("count", "-R", tmp_path / name, check=False)
        assert (result.returncode == 0) == is_accepted
        assert "--variants-file" in result.stderr


def test_dry_run_estimates_the_query_and_writes_nothing(cluster, tmp_path):
    cohort = Cohort(samples_per_batch=300, site_count=2000)
    for index in range(2):
        path = cohort.write_batch(tmp_path, index)
        cluster.ingest_batch(f"b{index}", "--allow-reused-names", path, wait=True)
    client = fidelis.connect(cluster.config_path, thread_count=2)
    for command, name, options in (
        ("view", "x.bcf", ["-Ou"]),
        ("view", "x.vcf", ["--split-alleles", "--fields=GT,DP", "-rchr17:43.0M-43.1M"]),
        ("count", "x.tsv", []),
    ):
        arguments = [command, *options, "-o", tmp_path / name]
        estimate = json.loads(cluster.run_command(*arguments, "--dry-run").stdout)
        assert not (tmp_path / name).exists()
        cluster.run_command(*arguments, "--stats", tmp_path / "stats.json")
        assert 0.5 < estimate["output_bytes"] / (tmp_path / name).stat().st_size < 2
        lines = cluster.run_command(command, "-H", *set(options) - {"-Ou"}).stdout.splitlines()
        assert (estimate["row_count"], estimate["sample_count"]) == (len(lines), 600)
        if name == "x.bcf":
            stats = json.loads((tmp_path / "stats.json").read_text())
            assert 0.5 < estimate["tile_bytes"] / stats["useful_bytes"] < 2
            assert client.estimate()["output_bytes"] == estimate["output_bytes"]
    estimate = json.loads(cluster.run_command("calls", "--dry-run", "--fields=END,DP").stdout)
    assert (estimate["row_count"], estimate["output_bytes"]) == (len(lines), None)


def test_pgen_shards_merge_in_plink2(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.ingest_batch("a", Cohort(samples_per_batch=50, site_count=600).write_batch(tmp_path))
    cluster.run_command("freeze", "create", "release")

    def export_pgen(name, *options):
        run_program(
            *(cluster.program_path, "view", "--freeze=release", "--split-alleles", *options),
            *("--set-id=%CHROM:%POS:%REF:%ALT", "-o", tmp_path / f"{name}.pgen"),
            env=cluster.environment,
        )
        return f"{tmp_path / name}\n"

    def read_calls(name):
        options = ["--export", "A-transpose", "--memory", 1024, "--out", tmp_path / name]
        run_program("plink2", "--pfile", tmp_path / name, *options)
        return sorted((tmp_path / f"{name}.traw").read_text().splitlines())

    export_pgen("whole")
    assert "##fidelis_freeze=release\n" in (tmp_path / "whole.pvar").read_text()
    prefixes = [export_pgen(f"shard{number}", f"--shard={number}/3") for number in (1, 2, 3)]
    (tmp_path / "list").write_text("".join(prefixes))
    options = ["--memory", 1024, "--out", tmp_path / "merged"]
    run_program("plink2", "--pmerge-list", tmp_path / "list", *options)
    assert read_calls("merged") == read_calls("whole")


@pytest.mark.filterwarnings("ignore:some rows have no AF")
def test_all_sites_with_length_blocks_local_alleles_and_withdrawals(start_cluster, tmp_path):
    cluster = start_cluster()
    batches = LiteralBatches(cluster, tmp_path)
    local_keys = ["FORMAT LGT 1 String", "FORMAT LAA . Integer", "FORMAT LEN 1 Integer"]
    batches.add_batch(["10 A G . . GT 0/1", "30 A T . . GT 1/1"])
    batches.add_batch(
        ["5 A <*> . . LGT:LEN 0/0:20 0/0:60 0/0:3", "20 A C,G . . LGT:LAA . 0/1:2 0/1:1"],
        keys=local_keys,
    )
    batches.add_batch(["40 A G . . DS 0.5"], keys=["FORMAT DS A Float"])
    batches.add_batch(["50 A G . . GT 0/1"])
    samples = cluster.run_command("samples").stdout.split()
    client = fidelis.connect(cluster.config_path, thread_count=2)
    dataset = client.open_dataset(samples=samples[:1], all_sites=True, split_alleles=True)
    batches.add_batch(["60 A G . . GT 0/1"])
    assert dataset["variant_position"].values.tolist() == [10, 20, 20, 30, 40, 50]
    assert dataset["call_genotype"].values[:, 0, 1].tolist() == [1, -1, -1, 1, -1, -1]

    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", samples[2], samples[5])
    result = cluster.run_command("view", "--variants=chr1:50:A:G", check=False)
    assert "1 of 1 listed variants are in no batch" in result.stderr

    def list_calls(sample):
        options = ["-H", "--all-sites", "--split-alleles", "--fields=GT", "-s", sample]
        return [(int(row[1]), row[9]) for row in map(str.split, cluster.view_records(*options))]

    positions = [10, 20, 20, 30, 40, 60]
    for sample, calls in (
        (samples[0], "0/1 ./. ./. 1/1 ./. ./."),
        (samples[1], "0/0 0/0 0/0 ./. ./. ./."),
    ):
        assert list_calls(sample) == list(zip(positions, calls.split(), strict=True))
        counts = client.count(samples=sample, all_sites=True, unlisted="missing")
        assert counts["AN"].tolist() == [2 - call.count(".") for call in calls.split()]


def test_least_memory_limit_covers_the_variant_list(cluster, client, tmp_path):
    path = tmp_path / "list.txt"
    path.write_text("".join(f"rs{number} A\n" for number in range(400_000)))
    options = ["--variants-file", path, "--force-variants", "--memory-limit=64M"]
    assert "variant_count=400000" in cluster.run_command("count", *options, check=False).stderr


def test_filtered_rows_with_completed_counts_keep_their_cells(cluster, tmp_path):
    """Regression test for W106. glibc overwrites freed memory, which the arrays then read."""
    records = [
        f"chr1 {position} . A G . . . GT:DP {position % 2}/0:{position % 50}"
        for position in range(1, 4000)
    ]
    keys = [define_key("INFO", "AC", "A", "Integer"), define_key("FORMAT", "DP", 1, "Integer")]
    cluster.ingest_batch("a", write_chr1_vcf(tmp_path / "a.vcf", ["only"], records, keys))
    script = (
        "import fidelis;"
        "print(fidelis.connect().read(non_reference=True, info=['AC'])['call_DP'][:, 0].tolist())"
    )
    environment = {**cluster.environment, "MALLOC_PERTURB_": "85"}
    output = run_program(sys.executable, "-c", script, env=environment).stdout
    assert json.loads(output) == [position % 50 for position in range(1, 4000, 2)]
