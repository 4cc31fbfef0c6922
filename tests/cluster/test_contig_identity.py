"""Which names are one contig, and which assembly a store has."""

import pytest

from harness.catalog_faults import lose_and_recover_catalog
from harness.chunk_files import list_chunk_files
from harness.forced_recoveries import recover_with_files, recover_without_files
from harness.vcf_text import format_contig, format_vcf

pytestmark = pytest.mark.shares_cluster

GRCH38_LENGTHS = {"1": 248_956_422, "17": 83_257_441, "X": 156_040_895}


@pytest.fixture
def ingest_records(cluster, tmp_path):
    """Each record is "CHROM POS CALL...", of the allele A>G. `contigs` maps names to lengths."""

    def ingest(name, contigs, records, *options, header_lines=(), check=True):
        rows = [record.split() for record in records]
        samples = [f"{name}{index}" for index in range(len(rows[0]) - 2)]
        lines = [" ".join([*row[:2], ". A G . . . GT", *row[2:]]) for row in rows]
        contig_lines = [format_contig(*contig) for contig in contigs.items()]
        path = tmp_path / f"{name}.vcf"
        path.write_text(format_vcf(header_lines, samples, lines, contig_lines=contig_lines))
        return cluster.run_command("ingest", f"--batch={name}", *options, path, check=check)

    return ingest


def list_columns(cluster, indexes, *arguments):
    lines = cluster.run_command(*arguments, "-H").stdout.splitlines()
    return [" ".join(line.split("\t")[index] for index in indexes) for line in lines]


def import_genes(cluster, tmp_path, text):
    (tmp_path / "genes.bed").write_text(text)
    cluster.run_command("genes", "import", tmp_path / "genes.bed")


def test_declared_spelling_without_records_is_ignored(cluster, tmp_path, ingest_records):
    """Regression test for W119."""
    contigs = {"17": GRCH38_LENGTHS["17"], "chr17": None}
    ingest_records("a", contigs, ["chr17 100 0/1"])
    ingest_records("b", contigs, ["chr17 100 1/1"])
    import_genes(cluster, tmp_path, "17\t50\t150\tGENE\n")
    for option in ("--gene=GENE", "--variants=17:100:A:G"):
        assert list_columns(cluster, [0, 1, 9, 10], "view", option) == ["chr17 100 0/1 1/1"]
    assert '"chr17"' in cluster.run_command("view", "-r17", check=False).stderr
    for declared in (contigs, {"17": None}):
        result = ingest_records("c", declared, ["17 100 0/1"], check=False)
        assert 'is named "chr17"' in result.stderr


def test_no_name_splits_a_chromosome(ingest_records):
    """Regression test for W120."""
    length = GRCH38_LENGTHS["X"]
    result = ingest_records("a", {"X": None, "chrX": None}, ["X 1 0/1", "chrX 2 0/1"], check=False)
    assert "one chromosome" in result.stderr
    ingest_records("a", {"X": length, "MT": None}, ["X 5000000 0/1"])
    for name in ("23", "NC_000023.11", "chr23"):
        result = ingest_records("b", {name: length}, [f"{name} 5000000 0/1"], check=False)
        assert 'is named "X"' in result.stderr
    assert 'is named "MT"' in ingest_records("b", {"26": None}, ["26 1 1"], check=False).stderr


def test_stated_assembly_holds_for_batches_and_files(cluster, tmp_path, ingest_records):
    """Regression test for W121 and W122. The length of chrM identifies no assembly."""
    ingest_records("a", {"chr1": None}, ["chr1 100 0/1"], header_lines=["##reference=GRCh38.fa"])
    ingest_records("b", {"chrM": 16569}, ["chrM 100 1"])
    for contigs, lines in (({"chr1": None}, ["##reference=hg19.fa"]), ({"chr1": 249_250_621}, [])):
        result = ingest_records("c", contigs, ["chr1 200 0/1"], header_lines=lines, check=False)
        assert "GRCh37" in result.stderr and result.returncode == 1
    weights = "effect_allele effect_weight hm_chr hm_pos\nG 1 1 100\n"
    for command, option, name, text in (
        ("count", "-R", "targets.{}.bed", "chr1\t0\t1000\n"),
        ("score", "--weights", "PGS1_hmPOS_{}.txt", weights),
    ):
        for assembly, expected_code in (("GRCh37", 1), ("GRCh38", 0)):
            path = tmp_path / name.format(assembly)
            path.write_text(text)
            result = cluster.run_command(command, option, path, check=False)
            assert result.returncode == expected_code, result.stderr


def test_length_of_no_known_assembly_proves_nothing(cluster, tmp_path, ingest_records):
    """Regression test for D79. PLINK writes the last position + 1."""
    ingest_records("a", {"1": 101}, ["1 100 0/1"])
    (tmp_path / "a.hg38.bed").write_text("1\t0\t1000\n")
    (tmp_path / "a.vcf").write_text(
        f"##fileformat=VCFv4.2\n{format_contig('1', GRCH38_LENGTHS['1'])}\n1\t100\t.\tA\tG\n"
    )
    for name in ("a.hg38.bed", "a.vcf"):
        assert list_columns(cluster, [1], "count", "-R", tmp_path / name) == ["100"]
    # That of T2T-CHM13.
    ingest_records("b", {"2": 242_696_752}, ["2 100 0/1"])
    result = cluster.run_command("count", "-R", tmp_path / "a.hg38.bed", check=False)
    assert "as in T2T-CHM13" in result.stderr


def test_listed_contig_is_mapped_or_reported(cluster, ingest_records):
    """Regression test for W123."""
    ingest_records("a", {"chr2": None, "23": None}, ["chr2 100 0/1", "23 100 0/1"])
    for names, contig in ((["02", "Chr2", "NC_000002.12"], "chr2"), (["X", "chrx"], "23")):
        for name in names:
            options = ["-r", contig, f"--variants={name}:100:A:G"]
            assert list_columns(cluster, [0], "count", *options) == [contig]
    result = cluster.run_command("count", "-rchr2", "--variants=two:100:A:G", check=False)
    assert "in no batch" in result.stderr


def test_gene_includes_the_pseudoautosomal_contig(cluster, tmp_path, ingest_records):
    """Regression test for W125."""
    ingest_records("a", {"23": None, "25": None}, ["23 650000 0/1", "25 630000 0/1"])
    import_genes(cluster, tmp_path, "chrX\t624343\t659411\tSHOX\n")
    assert list_columns(cluster, [0, 1], "count", "--gene=SHOX") == ["23 650000", "25 630000"]


def test_plink_code_of_the_mitochondrion_counts_once(cluster, tmp_path, ingest_records):
    """Regression test for W126."""
    ingest_records("a", {"1": None, "26": 16569}, ["1 100 0/1", "26 73 1/1"])
    (tmp_path / "weights.txt").write_text("1:100:A:G G 1\nMT:73:A:G G 10\n")
    assert list_columns(cluster, [1, 2], "score", "--weights", tmp_path / "weights.txt") == ["3 11"]


def test_callable_contig_may_have_another_spelling(cluster, tmp_path, ingest_records):
    """Regression test for W124."""
    (tmp_path / "callable.bed").write_text("1\t0\t1000\nX\t0\t9000000\nchr2\t0\t1000\n")
    options = ["--unlisted=reference", "--callable", tmp_path / "callable.bed"]
    contigs = dict.fromkeys(["1", "2", "23"])
    ingest_records("a", contigs, ["1 100 0/1", "2 100 0/1", "23 5000000 0/1"], *options)
    ingest_records("b", contigs, ["1 100 0/1", "2 200 0/1", "23 6000000 0/1"], *options)
    assert list_columns(cluster, [5], "count") == ["4"] * 5


def test_autosome_of_another_species_is_no_sex_chromosome(cluster, tmp_path, ingest_records):
    """Regression test for W127. The lengths are those of cattle."""
    contigs = {"23": 52_498_615, "24": 62_317_253, "26": 51_992_305, "X": 139_009_144}
    names = ["23", "24", "26"]
    ingest_records("a", contigs, [f"{name} 100 1/1" for name in names], "--unlisted=reference")
    records = [f"{name} 200 0/1 ./. ./." for name in names]
    ingest_records("b", contigs, records, "--unlisted=reference")
    assert list_columns(cluster, [5], "count", "-r23:100,24:100,26:100") == ["8"] * 3
    (tmp_path / "weights.txt").write_text("".join(f"{name}:100:A:G G 1\n" for name in names))
    options = ["-sa0", "--weights", tmp_path / "weights.txt"]
    assert list_columns(cluster, [1, 2], "score", *options) == ["6 6"]
    cluster.run_command("view", "--batch=a", "-o", tmp_path / "a.pgen")


@pytest.mark.parametrize(
    ("first_length", "step", "is_autosome"),
    [(38_000_000, 600_000, True), (202_000_000, 6_500_000, True), (240_000_000, 9_500_000, False)],
    ids=["medaka", "buffalo", "human_from_plink"],
)
def test_lengths_show_a_species_with_24_autosomes(
    cluster, tmp_path, ingest_records, first_length, step, is_autosome
):
    """Regression test for W127."""
    contigs = {str(index + 1): first_length - step * index for index in range(24)}
    ingest_records("a", contigs, ["24 100 1/1"])
    (tmp_path / "weights.txt").write_text("24:100:A:G G 1\n")
    actual = list_columns(cluster, [1, 2], "score", "--weights", tmp_path / "weights.txt")
    assert actual == ["2 2" if is_autosome else "1 1"]


@pytest.mark.parametrize("order", ["ab", "ba"])
def test_other_batch_shows_that_24_is_an_autosome(cluster, ingest_records, order):
    """Regression test for W127. Batch b declares only contig 24."""
    batches = {
        "a": (dict.fromkeys(map(str, range(1, 30))), ["24 100 1/1"]),
        "b": ({"24": None}, ["24 200 0/1 ./. ./."]),
    }
    for name in order:
        ingest_records(name, *batches[name], "--unlisted=reference")
    assert list_columns(cluster, [4, 5], "count", "-r24:100") == ["2 8"]
    [row] = list_columns(cluster, range(9, 13), "view", "-r24:100", "-sa0,b0,b1,b2")
    assert row == "1/1 0/0 0/0 0/0"


@pytest.mark.parametrize("length", [None, GRCH38_LENGTHS["X"]])
def test_pseudoautosomal_variant_has_one_row(cluster, ingest_records, length):
    """Regression test for W120. One batch has it on X, and the next on PLINK's XY."""
    ingest_records("outside", {"X": length}, ["X 5000000 0/1"])
    ingest_records("split", {"X": length, "XY": None}, ["X 5000000 0/1", "XY 630000 0/1"])
    ingest_records("again", {"XY": None}, ["XY 630000 0/1"])
    for contig, position in (("X", 630_000), ("X", 155_800_000), ("PAR1", 630_000)):
        contigs = {contig: length if contig == "X" else None}
        result = ingest_records("b", contigs, [f"{contig} {position} 1/1"], check=False)
        assert 'batch "split" would have on contig "XY"' in result.stderr
    assert list_columns(cluster, [0, 4], "count") == ["X 2", "XY 2"]
    for name in ("split", "again"):
        cluster.run_command("withdraw", "--yes", f"--batch={name}")
    ingest_records("merged", {"X": length}, ["X 630000 0/1"])
    result = ingest_records("b", {"XY": None}, ["XY 630000 1/1"], check=False)
    assert 'batch "merged" would have on contig "X"' in result.stderr


def test_declared_letter_does_not_change_a_code(cluster, tmp_path, ingest_records):
    """Regression test for W119. Regression test for W120."""
    ingest_records("a", {"1": None, "23": None}, ["23 5000000 0/1"])
    import_genes(cluster, tmp_path, "X\t4999000\t5001000\tGENE\n")
    for letter in ("X", "Y"):
        result = ingest_records("b", {letter: None}, ["23 5000000 0/1"], check=False)
        assert result.returncode == 1
    assert "mix PLINK's" in ingest_records("b", {"Y": None}, ["Y 1 1"], check=False).stderr
    ingest_records("b", dict.fromkeys(["1", "X", "Y", "23"]), ["1 100 0/1"])
    assert list_columns(cluster, [0, 4], "count", "--gene=GENE") == ["23 1"]
    ingest_records("c", {"X": GRCH38_LENGTHS["X"], "23": None}, ["23 5000000 1/1"])
    assert list_columns(cluster, [0, 4], "count", "--gene=GENE") == ["23 3"]
    assert 'is named "23"' in ingest_records("d", {"X": None}, ["X 1 1"], check=False).stderr


def test_code_is_refused_beside_a_declared_letter(ingest_records):
    """Regression test for W120."""
    ingest_records("a", {"X": None}, ["X 5000000 0/1"])
    result = ingest_records("b", {"X": None}, ["23 5000000 0/1"], check=False)
    assert "may be PLINK's code" in result.stderr


@pytest.mark.parametrize("first_lines", [[], ["##reference=a.fa"], ["##reference=GRCh38.fa"]])
def test_each_file_and_part_has_the_stated_assembly(cluster, tmp_path, ingest_records, first_lines):
    """Regression test for W121."""
    ingest_records("a", {"1": None}, ["1 100 0/1"], header_lines=["##reference=GRCh38.fa"])
    paths = [tmp_path / "1.vcf", tmp_path / "2.vcf"]
    for path, lines in zip(paths, (first_lines, ["##reference=hg19.fa"]), strict=True):
        record = f"{path.stem} 100 . A G . . . GT 0/1"
        contig_lines = [format_contig(path.stem, None)]
        path.write_text(format_vcf(lines, ["b0"], [record], contig_lines=contig_lines))
    assert "GRCh37" in cluster.run_command("ingest", "--batch=b", *paths, check=False).stderr
    steps = [[f"--part={path.stem}/2", path] for path in paths] + [["--commit"]]
    results = [cluster.run_command("ingest", "--batch=b", *step, check=False) for step in steps]
    cluster.run_command("ingest", "--batch=b", "--abort")
    assert results[-1].returncode == 1 and any("GRCh37" in result.stderr for result in results)


@pytest.mark.parametrize("names", [("25", "23"), ("XY", "X"), ("PAR1", "chrX")])
def test_callable_ranges_of_all_spellings_are_joined(cluster, tmp_path, ingest_records, names):
    """Regression test for W124."""
    ingest_records("a", {"X": None}, ["X 100100 0/1", "X 5000100 0/1"], "--unlisted=reference")
    text = f"{names[0]}\t100000\t101000\n{names[1]}\t5000000\t5001000\nX\t0\t1\n"
    (tmp_path / "callable.bed").write_text(text)
    options = ["--unlisted=reference", "--callable", tmp_path / "callable.bed"]
    ingest_records("b", {"X": None}, ["X 100500 0/1", "X 5000500 0/1"], *options)
    assert list_columns(cluster, [5], "count") == ["4"] * 4


def test_pseudoautosomal_record_on_x_counts_beside_its_own_xy(ingest_records):
    """Regression test for W120."""
    contigs = {"X": GRCH38_LENGTHS["X"], "XY": None}
    ingest_records("a", contigs, ["X 60425 0/1", "XY 70000 0/1"])
    result = ingest_records("b", contigs, ["X 5000000 0/1", "XY 60425 0/1"], check=False)
    assert "would have two rows" in result.stderr


def test_batch_of_only_autosomes_splits_no_chromosome(cluster, ingest_records):
    """Regression test for H157. The lengths are those of a water buffalo."""
    autosomes = {"23": 51_730_624, "24": 42_448_106}
    records = [f"{name} 100 0/1" for name in (*autosomes, "X")]
    ingest_records("a", autosomes | {"X": 143_533_695}, records)
    ingest_records("b", autosomes, records[:2])
    assert list_columns(cluster, [0, 4], "count") == ["23 2", "24 2", "X 1"]


@pytest.mark.parametrize("length", [None, 20_000_000])
def test_number_that_may_be_an_autosome_gives_no_score(cluster, tmp_path, ingest_records, length):
    """Regression test for W127. PLINK writes the same header for a human cohort."""
    contigs = dict.fromkeys(map(str, range(1, 25)), length)
    ingest_records("a", contigs, ["1 100 1/1", "24 100 1/1"], "--unlisted=reference")
    ingest_records("b", contigs, ["1 100 1/1 1/1", "24 200 0/1 ./."], "--unlisted=reference")
    (tmp_path / "weights.txt").write_text("1:100:A:G G 10\n24:100:A:G G 1\n")
    score = ["score", "-sa0", "--weights", tmp_path / "weights.txt"]
    for arguments in (score, ["count", "--max-missing-fraction=0.1"]):
        assert "autosome or PLINK's code" in cluster.run_command(*arguments, check=False).stderr
    assert list_columns(cluster, [1, 2], *score, "-r1") == ["2 20"]
    assert list_columns(cluster, [5, 6], "count", "-r24:100") == ["4 ."]
    ingest_records("c", contigs, ["1 100 0/0"], header_lines=["##reference=GRCh38.fa"])
    assert list_columns(cluster, [1, 2], *score) == ["3 21"]


def score_coded_contigs(cluster, tmp_path, *contigs):
    path = tmp_path / "weights.txt"
    path.write_text("".join(f"{contig}:100:A:G G 1\n" for contig in contigs))
    return cluster.run_command("score", "-H", "-sa0", "--weights", path, check=False)


@pytest.mark.parametrize(
    ("contigs", "is_confirmed"),
    [
        (dict.fromkeys(map(str, range(1, 27)), 100_000_000), False),
        (dict.fromkeys(map(str, range(1, 27)), 300_000_000), False),
        (dict.fromkeys(map(str, range(1, 26)), 100_000_000) | {"26": 16569}, False),
        ({"23": 100_000_000, "24": 20_000_000, "25": 92_000_000}, False),
        ({"23": 154_000_000, "24": 20_000_000, "25": 40_000_000}, True),
    ],
    ids=["placeholder", "long_placeholder", "true_mt", "transposed_region", "human_x"],
)
def test_weak_lengths_make_no_autosome(cluster, tmp_path, ingest_records, contigs, is_confirmed):
    """Regression test for W127. Y counts once, or the score is refused."""
    ingest_records("a", contigs, ["24 100 1/1", "25 100 1/1"])
    result = score_coded_contigs(cluster, tmp_path, "24")
    assert ("autosome or PLINK's code" not in result.stderr) == is_confirmed
    assert result.stdout.split()[1:3] == (["1", "1"] if is_confirmed else [])
    ingest_records("b", contigs, ["24 100 0/0"], header_lines=["##reference=GRCh37"])
    assert score_coded_contigs(cluster, tmp_path, "24").stdout.split()[1:3] == ["1", "1"]


def test_code_of_the_pseudoautosomal_regions_is_scored(cluster, tmp_path, ingest_records):
    """Regression test for H157."""
    ingest_records("a", {"23": None, "25": None}, ["23 5000000 0/1", "25 100 1/1"])
    assert score_coded_contigs(cluster, tmp_path, "25").stdout.split()[1:3] == ["2", "2"]


@pytest.mark.parametrize(("contig", "listed_contig"), [("XY", "23"), ("PAR1", "XY")])
def test_listed_code_of_x_matches_on_xy(cluster, ingest_records, contig, listed_contig):
    """Regression test for D116."""
    ingest_records("a", {"X": None, contig: None}, ["X 5000000 0/1", f"{contig} 100000 1/1"])
    assert list_columns(cluster, [0], "count", f"--variants={listed_contig}:100000:A:G") == [contig]


def test_gene_on_the_code_of_x_includes_xy(cluster, tmp_path, ingest_records):
    """Regression test for W226."""
    ingest_records("a", {"X": None, "XY": None}, ["X 5000000 0/1", "XY 100000 1/1"])
    import_genes(cluster, tmp_path, "23\t99000\t101000\tGENE\n")
    assert list_columns(cluster, [0], "count", "--gene=GENE") == ["XY"]


def test_accession_of_another_assembly_does_not_match_on_xy(cluster, ingest_records):
    """Regression test for W226. Version 10 is that of GRCh37."""
    ingest_records("a", {"X": GRCH38_LENGTHS["X"], "XY": None}, ["X 5000000 0/1", "XY 100000 1/1"])
    assert list_columns(cluster, [0], "count", "--variants=NC_000023.11:100000:A:G") == ["XY"]
    result = cluster.run_command("count", "--variants=NC_000023.10:100000:A:G", check=False)
    assert "in no batch" in result.stderr


@pytest.mark.parametrize("order", ["ab", "ba"])
def test_batch_that_shows_the_autosomes_may_come_last(cluster, tmp_path, ingest_records, order):
    """Regression test for D116. On chrY, b1 would be taken to lack the contig."""
    autosomes = {"23": 51_730_624, "24": 42_448_106}
    batches = {
        "a": (autosomes | {"X": 143_533_695}, ["23 100 0/1", "24 100 1/1", "X 100 0/1"]),
        "b": (autosomes, ["23 100 0/1 0/0", "24 200 0/1 ./."]),
    }
    for name in order:
        ingest_records(name, *batches[name], "--unlisted=reference")
    rows = list_columns(cluster, [0, 4, 5], "count", "-r23,24:100,X")
    assert rows == ["23 2 6", "24 2 6", "X 1 2"]
    assert score_coded_contigs(cluster, tmp_path, "24").stdout.split()[1:3] == ["2", "2"]


@pytest.mark.parametrize(
    ("stored_length", "length"), [(None, 51_730_624), (None, None), (154_000_000, 154_000_000)]
)
def test_later_batch_does_not_make_a_possible_code_an_autosome(
    ingest_records, stored_length, length
):
    ingest_records("a", {"23": stored_length}, ["23 100 0/1"])
    records = ["23 100 0/1", "X 200 0/1"]
    result = ingest_records("b", {"23": length, "X": None}, records, check=False)
    assert 'is named "23"' in result.stderr


def test_autosome_24_of_a_human_assembly_is_refused(cluster, tmp_path, ingest_records):
    """Regression test for W127."""
    contigs, lines = {"24": 20_000_000, "25": 40_000_000}, ["##reference=GRCh37"]
    result = ingest_records("a", contigs, ["24 100 1/1"], header_lines=lines, check=False)
    assert "PLINK's code in GRCh37" in result.stderr
    ingest_records("a", contigs, ["24 100 1/1"])
    assert score_coded_contigs(cluster, tmp_path, "24").stdout.split()[1:3] == ["2", "2"]
    records = ["24 200 1/1 ./."]
    ingest_records("b", {"24": None}, records, "--unlisted=reference", header_lines=lines)
    assert list_columns(cluster, [5, 6], "count", "-r24:100") == ["2 ."]
    assert "autosome or PLINK's code" in score_coded_contigs(cluster, tmp_path, "24").stderr


@pytest.mark.parametrize(("contig", "listed_contig"), [("XY", "X"), ("PAR1", "chrX"), ("X", "XY")])
def test_listed_variant_matches_on_each_pseudoautosomal_contig(
    cluster, tmp_path, ingest_records, contig, listed_contig
):
    """Regression test for W214."""
    records = ["X 5000000 0/1", f"{contig} 100000 1/1"]
    contigs = dict.fromkeys(["X", "XY", contig])
    ingest_records("a", contigs, records[::-1] if contig == "X" else records)
    path = tmp_path / "weights.txt"
    path.write_text(f"chr pos A1 A2 beta\n{listed_contig} 100000 G A 1\nX 5000000 G A 10\n")
    assert list_columns(cluster, [1, 2], "score", "--weights", path) == ["4 12"]
    region = f"-r{contig}:1-200000"
    assert list_columns(cluster, [1, 2], "score", "--weights", path, region) == ["2 2"]
    assert list_columns(cluster, [0], "count", "--variants-file", path, region) == [contig]


def ingest_contig(store, directory, name, contig):
    record = f"{contig} 630000 . A G . . . GT 0/1"
    text = format_vcf([], [name], [record], contig_lines=[format_contig(contig, None)])
    (directory / "batch.vcf").write_text(text)
    store.ingest_batch(name, directory / "batch.vcf", wait=True)


@pytest.mark.parametrize(
    ("stored", "restored", "cause"),
    [("X", "XY", "would have two rows"), ("23", "Y", "mix PLINK's codes")],
)
def test_restore_splits_no_chromosome(start_cluster, tmp_path, stored, restored, cause):
    """Regression test for W120."""
    source, target = start_cluster(), start_cluster()
    ingest_contig(source, tmp_path, "a", restored)
    ingest_contig(target, tmp_path, "b", stored)
    source.run_command("backup", "create", tmp_path / "backup")
    result = target.run_command("backup", "restore", "--yes", tmp_path / "backup", check=False)
    assert result.returncode != 0 and cause in result.stderr
    assert list_columns(target, [0], "count") == [stored]


@pytest.mark.parametrize(
    ("omitted", "later", "cause"),
    [("X", "XY", "would have two rows"), ("23", "Y", "mix PLINK's codes")],
)
def test_merge_of_histories_splits_no_chromosome(start_cluster, tmp_path, omitted, later, cause):
    """Regression test for W120."""
    store = start_cluster()
    ingest_contig(store, tmp_path, "a", omitted)
    contents = recover_without_files(store, list_chunk_files(store))
    ingest_contig(store, tmp_path, "b", later)
    recover_with_files(store, contents)
    assert list_columns(store, [0], "count") == [later]
    with pytest.raises(RuntimeError, match=cause):
        lose_and_recover_catalog(store)
    store.run_command("admin", "recover-catalog", "--allow-incomplete")
    assert list_columns(store, [0], "count") == [later]


def test_restore_prefers_the_replacement_with_another_contig_name(start_cluster, tmp_path):
    """Regression test for W120. The cluster has lost both batches."""
    store = start_cluster()
    for name, contig in (("a", "X"), ("b", "XY")):
        ingest_contig(store, tmp_path, name, contig)
        store.run_command("backup", "create", tmp_path / "backup", check=False)
        store.wipe_machines(store.get_machine_names())
        store.start_cluster()
    result = store.run_command("backup", "restore", "--yes", tmp_path / "backup", check=False)
    assert 'batch "a" is not restored' in result.stderr
    assert list_columns(store, [0], "count") == ["XY"]


def test_autosomes_are_readable_without_the_batch_that_showed_them(cluster, ingest_records):
    """Regression test for H157."""
    autosomes, letter = {"23": 51_730_624, "24": 42_448_106}, {"X": 143_533_695}
    ingest_records("a", autosomes | letter, ["23 100 0/1", "X 100 0/1"])
    ingest_records("b", autosomes, ["23 100 0/1"])
    ingest_records("c", letter, ["X 100 1/1"])
    assert list_columns(cluster, [0, 4], "count", "--batch=b,c") == ["23 1", "X 2"]


def test_letter_of_another_batch_makes_24_an_autosome(cluster, ingest_records, tmp_path):
    """Regression test for H157. On chrY, b1 would be taken to lack the contig."""
    autosomes = {str(index): 208_000_000 - 8_000_000 * index for index in range(1, 25)}
    records = ["24 50 0/1 0/0", "X 100 0/1 1"]
    ingest_records("a", autosomes | {"X": 120_000_000}, records, "--unlisted=reference")
    records = ["24 100 0/1 ./. 1/1", "24 200 0/1 ./. 0/0", "24 300 0/1 0/0 0/0"]
    ingest_records("b", autosomes, records, "--unlisted=reference")
    assert list_columns(cluster, [4, 5, 6], "count", "-r24:50") == ["1 10 0.1"]
    options = ["--batch=b", "-r24", "--max-missing-fraction=0.1"]
    assert list_columns(cluster, [1], "count", *options) == ["300"]
    (tmp_path / "weights.txt").write_text("24:50:A:G G 1\n")
    assert list_columns(cluster, [1], "score", "--weights", tmp_path / "weights.txt") == ["2"] * 5


@pytest.mark.parametrize("length", [None, 100_001])
def test_code_beside_a_letter_is_refused_in_a_human_store(ingest_records, length):
    """Regression test for W120."""
    ingest_records("a", {"X": GRCH38_LENGTHS["X"]}, ["X 100000 0/1"])
    records = ["X 5000000 0/1", "25 100000 1/1"]
    result = ingest_records("b", {"X": None, "25": length}, records, check=False)
    assert "would have two rows" in result.stderr
