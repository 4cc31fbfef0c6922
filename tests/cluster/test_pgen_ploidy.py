"""plink2 gets the masks and ploidies of a query from its PGEN."""

import pytest

from harness import run_program
from harness.literal_batches import COMMON_KEYS, LiteralBatches, write_literal_batch

KEYS = [*COMMON_KEYS, "FORMAT DS A Float", "FORMAT GQ 1 Integer"]
GRCH38_LENGTH = ",length=156040895"
SEX_CHROMOSOME_RECORDS = [
    "chrX:100000 A G . . GT 0/1 1/1 0/1 0/0",
    "chrX:50000000 A G . . GT 1 0 0/1 0/0",
    "chrX:155800000 A G . . GT 1/1 0/1 0/0 0/0",
    "chrY:5000000 A G . . GT 1 0 . .",
]


def add_batch(batches, records, x_length=GRCH38_LENGTH):
    name = f"{batches.directory.name}-{len(batches.names)}"
    samples = [f"{name}-{index}" for index in range(len(records[0].split()) - 6)]
    path = write_literal_batch(batches.directory / "input.vcf", samples, records, KEYS)
    contigs = f"##contig=<ID=chr10>\n##contig=<ID=chrX{x_length}>\n##contig=<ID=chrY>\n"
    path.write_text(path.read_text().replace("##contig", contigs + "##contig", 1))
    batches.cluster.ingest_batch(name, path)
    batches.names.append(name)
    return samples


def export_pgen(batches, *options, check=True):
    return batches.cluster.run_command(
        "view", "-o", batches.directory / "x.pgen", *options, check=check
    )


def read_table(batches, suffix):
    lines = (batches.directory / f"x.{suffix}").read_text().splitlines()
    return [line.split("\t") for line in lines if not line.startswith("##")]


def run_plink2(batches, *arguments):
    prefix = batches.directory / "x"
    run_program("plink2", "--pfile", prefix, "--out", prefix, "--memory", 700, *arguments)


def check_counts_and_list_sexes(batches, *selection, half_call="error", options=()):
    """Only an unknown sex on chrX gets a warning."""
    stderr = export_pgen(batches, "--half-call", half_call, *options, *selection).stderr
    run_plink2(batches, "--freq", "counts")
    expected = [row.split()[2:4] for row in batches.count_alleles(*selection)]
    assert [row[-2:] for row in read_table(batches, "acount")[1:]] == expected
    sexes = [row[2] for row in read_table(batches, "psam")[1:]]
    if "NA" in sexes and "chrX" in [row[0] for row in read_table(batches, "pvar")]:
        [warning] = stderr.splitlines()
        assert f"SEX is NA for {sexes.count('NA')} of {len(sexes)} samples" in warning
    else:
        assert stderr == ""
    return sexes


@pytest.mark.parametrize("x_length", [GRCH38_LENGTH, ""], ids=["known", "unknown"])
def test_counts_on_the_sex_chromosomes_and_in_the_pars(batches, x_length):
    samples = add_batch(batches, SEX_CHROMOSOME_RECORDS, x_length)
    assert check_counts_and_list_sexes(batches) == ["1", "1", "2", "2"]
    assert [row[0] for row in read_table(batches, "pvar")[1:]] == ["PAR1", "chrX", "PAR2", "chrY"]
    subset = ["-s", f"{samples[2]},{samples[1]}", "-r", "chrX:100000"]
    assert check_counts_and_list_sexes(batches, *subset) == ["2", "1"]


def test_batch_with_diploid_males_shows_no_sex_on_chromosome_x(batches):
    """Regression test for W188. A merge would apply SEX=1 of the second export to the first."""
    add_batch(batches, ["chrX:50000000 A G . . GT 1/1 0/1", "chrY:5000000 A G . . GT 1 ."])
    assert check_counts_and_list_sexes(batches, "-rchrX") == ["NA", "NA"]
    for selection in ("-rchrY", "--variants=chrY:5000000:A:G"):
        result = export_pgen(batches, selection, check=False)
        assert result.returncode == 1 and "do not merge it with chrX" in result.stderr
        options = ["--allow-ploidy-conflicts"]
        assert check_counts_and_list_sexes(batches, selection, options=options) == ["1", "NA"]


@pytest.mark.parametrize(
    "record", ["chrY:5000000 A G . . GT . 1", "chrX:50000001 A G . . GT 0/0 1"]
)
def test_ploidies_that_no_sex_describes_need_a_decision(batches, record):
    samples = add_batch(batches, ["chrX:50000000 A G . . GT 0/1 1/1", record])
    result = export_pgen(batches, check=False)
    assert result.returncode == 1 and "--allow-ploidy-conflicts" in result.stderr
    assert f'sample_count=1, such as "{samples[1]}"' in result.stderr
    assert not (batches.directory / "x.pgen").read_bytes().startswith(b"\x6c\x1b")
    assert check_counts_and_list_sexes(batches, "-s", samples[0]) in (["NA"], ["2"])
    warnings = export_pgen(batches, "--allow-ploidy-conflicts").stderr.splitlines()
    assert all("SEX is NA" in warning for warning in warnings)
    run_plink2(batches, "--validate")


def test_half_call_needs_a_decision(batches):
    add_batch(batches, ["chrX:50000000 A G . . GT" + " 0/0" * 63])
    samples = add_batch(batches, ["chrX:50000000 A G . . GT 0/1 1/. ./0 ./."])
    result = export_pgen(batches, check=False)
    assert result.returncode == 1 and "--half-call" in result.stderr
    assert f'chrX:50000000: sample "{samples[1]}"' in result.stderr
    assert check_counts_and_list_sexes(batches, half_call="haploid")[63:] == ["NA", "1", "1", "NA"]
    result = batches.cluster.run_command("view", "--half-call=haploid", check=False)
    assert result.returncode == 1 and "only to PGEN" in result.stderr


@pytest.mark.parametrize("fields", ["DS", "GT,DS"])
def test_dosages_keep_their_mask_and_ploidy(batches, fields):
    add_batch(batches, ["chrX:50000000 A G . . GT:DS:GQ 1:1:50 0:0.25:50 0/1:1:5 0/1:1:50"])
    export_pgen(batches, "--fields", fields, "--min-gq=20")
    run_plink2(batches, "--export", "A")
    assert [row[6] for row in read_table(batches, "raw")[1:]] == ["0", "1.5", "NA", "1"]


def test_files_have_the_columns_and_the_order_that_regenie_needs(batches):
    contigs = ["chr10", "chrX", "chr1", "chr2"]
    (sample,) = add_batch(batches, [f"{contig}:100 A G . . GT 0/1" for contig in contigs])
    assert [row[0] for row in batches.run_query("view")[0]] == contigs
    export_pgen(batches)
    assert read_table(batches, "psam") == [["#FID", "IID", "SEX"], ["0", sample, "NA"]]
    assert [row[0] for row in read_table(batches, "pvar")[1:]] == ["chr1", "chr2", "chr10", "chrX"]


def test_batch_of_females_gets_a_warning_until_its_sex_is_stated(batches):
    """Regression test for W178."""
    samples = add_batch(batches, ["chrX:50000000 A G . . GT 1 0/1"])
    samples += add_batch(batches, ["chrX:50000000 A G . . GT 0/0 0/1 1/1"])
    assert check_counts_and_list_sexes(batches) == ["1", "2", "NA", "NA", "NA"]
    path = batches.directory / "sexes.tsv"
    rows = [f"{name}\t{'M' if name == samples[0] else 'F'}\n" for name in samples]
    path.write_text("".join(["IID\tSEX\n", *rows]))
    assert check_counts_and_list_sexes(batches, "-S", path) == ["1", "2", "2", "2", "2"]


@pytest.mark.parametrize("contig", ["chrY", "chrM"])
def test_mixed_ploidies_on_a_haploid_contig_need_a_decision(batches, contig):
    """Regression test for W176 and W194."""
    for calls in ("1 1", "0/0 1/1"):
        add_batch(batches, [f"{contig}:5000 A G . . GT {calls}"])
    result = export_pgen(batches, check=False)
    assert result.returncode == 1 and f"each call on {contig} once" in result.stderr
    export_pgen(batches, "--allow-ploidy-conflicts")
    for name, frequency in zip(batches.names, ("1", "0.5"), strict=True):
        export_pgen(batches, "--batch", name)
        run_plink2(batches, "--freq")
        assert read_table(batches, "afreq")[1][-2] == frequency


def test_refseq_accessions_get_the_names_of_plink2(start_cluster, tmp_path):
    """Regression test for W176."""
    batches = LiteralBatches(start_cluster(), tmp_path)
    calls = {"NC_000023.11": "1 0/0", "NC_000024.10": "1 .", "NC_012920.1": "1 0"}
    # The header must not also declare chrX.
    batches.add_batch([f"{contig}:5000 A G . . GT {cells}" for contig, cells in calls.items()])
    assert check_counts_and_list_sexes(batches) == ["1", "2"]
    assert [row[0] for row in read_table(batches, "pvar")[1:]] == ["X", "Y", "MT"]


def test_shards_do_not_hide_a_conflict_between_chromosomes(batches):
    """Regression test for W188."""
    records = [
        f"{contig}:{position} A G . . GT {calls}"
        for contig, calls in (("chrX", "1/1 0/0"), ("chrY", "1/1 ./."))
        for position in range(5_000_000, 7_000_000, 100_000)
    ]
    add_batch(batches, records)
    freeze = batches.directory.name
    batches.cluster.run_command("freeze", "create", freeze)
    export_pgen(batches, "--freeze", freeze, "--shard=1/4")
    result = export_pgen(batches, "--freeze", freeze, "--shard=4/4", check=False)
    assert result.returncode == 1 and "without --shard" in result.stderr
    export_pgen(batches, "--freeze", freeze, "--shard=4/4", "--allow-ploidy-conflicts")
    assert [row[2] for row in read_table(batches, "psam")[1:]] == ["NA", "NA"]


@pytest.mark.parametrize("calls", ["A G . . GT 1 .", "A G,T . . GT 2 ."])
def test_haploid_call_beside_diploid_ones_on_an_autosome_needs_a_decision(batches, calls):
    """Regression test for W202."""
    batches.add_batch([f"100 {calls}"])
    export_pgen(batches)
    batches.add_batch(["200 A G . . GT 0/1"], "--unlisted=reference")
    for form in ("--split-alleles", "--merge-alleles"):
        result = export_pgen(batches, form, check=False)
        assert f'chr1:100: sample "{batches.names[0]}-0" has a haploid call' in result.stderr
        assert result.returncode == 1
        export_pgen(batches, form, "--allow-ploidy-conflicts")


@pytest.mark.parametrize(
    ("record", "is_biased"),
    [("LowQual . GT 0/0 0/0", True), ("PASS . GT 0/1 0/0", True), ("PASS . GT 0/0 ./.", False)],
)
def test_row_without_a_frequency_gets_a_warning(batches, record, is_biased):
    """Regression test for W204."""
    batches.add_batch(["1002 G C PASS . GT 0/1 0/0"], "--unlisted=reference")
    batches.add_batch([f"1000 ACGT A {record}"], "--unlisted=reference")
    options = ["-fPASS", "--variants=chr1:1002:G:C"]
    assert (batches.count_alleles(*options)[0].split()[4] == ".") == is_biased
    for info in ([], ["--no-info"]):
        assert ("biased frequency" in export_pgen(batches, *options, *info).stderr) == is_biased
