"""A weight of REF has the score of the joint call, whatever the other batches list at its site."""

import pytest

from harness.vcf_text import define_key, write_vcf

HEADER_LINES = [define_key("FORMAT", "GQ", 1, "Integer"), '##FILTER=<ID=LowQual,Description="">']
# By ID.
FILTERS = {"failed": "LowQual"}
# POS, ID, REF, ALT and the calls. Batch b has the alleles of the joint call in separate records.
RECORDS = {
    "a": [
        "100 rs1 A G 0/1:50 0/0:50",
        "200 rs2 A G 0/1:50 0/0:50",
        "300 rs3 A G 0/0:50 0/0:50",
        "400 rs4 A G,T 0/1:50 0/2:50",
        "500 rs5 A G 0/1:50 0/0:50",
        "700 rs7 AT A 0/1:50 0/0:50",
        "800 rs8 A G 0/1:50 0/0:50",
        "899 rs9 CAT CGT 0/1:50 0/0:50",
        "1000 rs10 A G,<NON_REF> 0/2:50 1/2:50",
        "1100 . A G 0/1:50 ./.:50",
        "1100 . AT A 0/1:50 0/1:50",
        "1200 . A G 0/1:50 0/0:50",
        "1300 rs13 ACG ACT,TCG 0/0:50 0/1:50",
        "1400 rs14 TTAA CTAA 0/1:50 0/0:50",
        "1500 rs15 A G,T 0/1:50 2/2:50",
        "1599 rs16 CA CG,C 0/1:50 0/2:50",
        "1700 rs17 G T 0/1:50 0/0:50",
        "1700 rs18 G GA 0/1:50 0/0:50",
        "1700 rs19 G GC 0/1:50 0/0:50",
        "2100 rs21 A G 0/1:50 0/0:50",
        "2200 rs22 A G 0/1:50 0/0:50",
    ],
    "b": [
        "100 . A T 0/1:50 0/1:50 1/1:50 0/1:5 1:50",
        "100 . A C 0/0:50 0/1:50 ./.:50 0/0:50 0:50",
        "200 rs20 A T 1/1:50 0/0:50 0/0:50 0/0:50 0/0:50",
        "300 rs30 A T 1/1:50 1/1:50 1/1:50 0/0:50 0/0:50",
        "400 . A G 0/1:50 0/1:50 ./.:50 0/0:50 0/0:50",
        "400 . A T 0/0:50 0/1:50 0/1:50 0/0:50 1/1:50",
        "500 . A T 0/1:50 0/0:50 0/0:50 0/0:50 0/0:50",
        "500 . A T 0/1:50 1/1:50 0/0:50 0/0:50 0/0:50",
        "600 twice A G 0/1:50 0/0:50 0/0:50 0/0:50 0/0:50",
        "600 twice A T 0/0:50 0/1:50 0/0:50 0/0:50 0/0:50",
        "700 . ATT A 1/1:50 0/1:50 0/0:50 0/0:50 0/0:50",
        "799 . CA CT,C 1/1:50 0/1:50 0/2:50 1/2:50 0/0:50",
        "900 . A T 1/1:50 0/1:50 0/0:50 0/0:50 0/0:50",
        "1200 . A T 1/1:50 0/1:50 0/0:50 0/0:50 0/0:50",
        "1400 rs14 TTAA TTTA 1/1:50 0/0:50 0/0:50 0/0:50 0/0:50",
        "1600 . A T 1/1:50 0/0:50 0/0:50 0/0:50 0/0:50",
        "2100 failed A T 1/1:50 0/0:50 0/0:50 0/0:50 0/0:50",
        "2100 . A C 0/0:50 0/1:50 0/0:50 0/0:50 0/0:50",
        "2200 failed A T 1/1:50 0/0:50 0/0:50 0/0:50 0/0:50",
        "2200 . A AT 0/0:50 0/1:50 0/0:50 0/0:50 0/0:50",
    ],
}


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    for name, records in RECORDS.items():
        rows = [record.split() for record in records]
        lines = [
            " ".join(["chr1", *row[:4], ".", FILTERS.get(row[1], "."), ". GT:GQ", *row[4:]])
            for row in rows
        ]
        samples = [f"{name}{index}" for index in range(len(rows[0]) - 4)]
        path = tmp_path_factory.mktemp("input") / "batch.vcf"
        write_vcf(path, samples, lines, HEADER_LINES)
        cluster.ingest_batch(name, "--unlisted=reference", "--samples-per-tile=2", path)
    cluster.run_command("freeze", "create", "all")
    return cluster


@pytest.fixture
def compute_scores(store, tmp_path):
    def compute(text, *options):
        """Returns "SCORE_SUM/ALLELE_CT" of each sample, and stderr."""
        (tmp_path / "weights.txt").write_text(text)
        result = store.run_command(
            "score", "-H", "--weights", tmp_path / "weights.txt", *options, check=False
        )
        rows = map(str.split, result.stdout.splitlines())
        return " ".join(f"{float(row[2]):g}/{row[1]}" for row in rows), result.stderr

    return compute


def test_separate_records_of_another_batch_count_together(compute_scores):
    """Regression test for W198. A sample that is missing in either record has no call."""
    assert compute_scores("rs1 A 1\n") == ("1/2 2/2 1/2 0/2 0/0 1/2 0/2", "")
    assert compute_scores("rs1 A 1\n", "--min-gq=20")[0] == "1/2 2/2 1/2 0/2 0/0 0/0 0/2"
    assert compute_scores("rs1 A 1\n", "-sb3,b1")[0] == "1/2 0/2"
    assert compute_scores("rs1 A 1\n", "--batch=a")[0] == "1/2 2/2"
    assert compute_scores("rs1 A 1\nrs1 G 10\n")[0] == "11/2 2/2 1/2 0/2 0/0 1/2 0/2"
    assert compute_scores("rs4 A 1\n")[0] == "1/2 1/2 1/2 0/2 0/0 2/2 0/2"


def test_repeated_record_of_another_batch_counts_once(compute_scores):
    """Regression test for W198."""
    assert compute_scores("rs5 A 1\n")[0] == "1/2 2/2 1/2 0/2 2/2 2/2 2/2"


def test_id_of_two_separate_records_is_ambiguous(compute_scores):
    assert "match several variants" in compute_scores("twice A 1\n")[1]


def test_frequency_filter_tests_the_row_of_the_weight(compute_scores):
    """Regression test for W198. AC is 1 for rs2, 2 for rs20, 0 for rs3 and 6 for rs30."""
    unfiltered = compute_scores("rs2 A 1\n")[0]
    assert unfiltered == "1/2 2/2 0/2 2/2 2/2 2/2 2/2"
    assert compute_scores("rs2 A 1\n", "--max-ac=1") == (unfiltered, "")
    scores, stderr = compute_scores("rs2 A 1\nrs20 T 10\nrs3 A 100\n", "--min-ac=1", "--max-ac=1")
    assert scores == unfiltered and "2 variants fail the frequency filter" in stderr
    scores = compute_scores("rs3 A 1\nrs30 T 10\n", "--min-ac=1")[0]
    assert scores == compute_scores("rs30 T 10\n")[0] == "0/2 0/2 20/2 20/2 20/2 0/2 0/2"
    assert compute_scores("rs1 A 1\n", "--max-ac=1") == compute_scores("rs1 A 1\n")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("rs7 AT 1", "1/2 2/2 0/2 1/2 2/2 2/2 2/2"),
        ("rs8 A 1", "1/2 2/2 0/2 1/2 1/2 0/2 2/2"),
        ("rs9 CAT 1", "1/2 2/2 0/2 1/2 2/2 2/2 2/2"),
    ],
)
def test_other_spelling_of_another_batch_is_not_the_reference(compute_scores, text, expected):
    """Regression test for W139."""
    assert compute_scores(text + "\n") == (expected, "")


def test_other_allele_of_a_later_base_is_ambiguous(compute_scores):
    """Regression test for W139. The joint call may or may not have it in the weight's record."""
    assert "match several variants" in compute_scores("rs16 CA 1\n")[1]


def test_unspecified_allele_is_not_the_reference(compute_scores):
    """Regression test for W107."""
    assert compute_scores("rs10 A 1\n", "--batch=a")[0] == "1/2 0/2"


def test_records_without_ids_are_the_variants_of_the_joint_call(compute_scores):
    """Regression test for W206."""
    header = "chr pos A1 beta\n"
    assert compute_scores(header + "1 1100 G 1\n1 1100 AT 10\n", "--batch=a")[0] == "11/4 10/2"
    assert compute_scores(header + "1 1200 G 1\n1 1200 T 10\n", "-sa0,b0")[0] == "1/2 20/2"


def test_variant_counts_with_the_weights_that_are_scored(compute_scores):
    """Regression test for W206. A filtered or repeated weight does not take the count along."""
    assert compute_scores("rs15 G 1\nrs15 T 10\n", "--batch=a", "--min-ac=2")[0] == "0/2 20/2"
    text = "rs13 TCG 1\nrs13 TCG 1\nrs13 ACT 10\n"
    assert compute_scores(text, "--batch=a", "--force-variants")[0] == "0/2 10/2"
    text = "chr pos A1 beta\n1 1700 G 1\n1 1700 T 10\n1 1700 GA 100\n"
    assert compute_scores(text, "--batch=a", "--force-variants")[0] == "110/4 0/4"


@pytest.mark.parametrize(
    ("text", "expected", "boundaries"),
    [
        ("rsid chr pos A1 A2 beta\nrs13 1 1300 ACG ACT 1\n", [2, 2], range(1299, 1303)),
        ("rs13 ACT 1\nrs13 TCG 10\n", [0, 2], range(1299, 1303)),
        (
            "rsid chr pos A1 A2 beta\nrs13 1 1300 ACG TCG 1\n. 1 1302 G T 10\nrs1 1 100 G A 100\n",
            [100, 2],
            [1300],
        ),
        ("rs14 TTAA 1\nrs14 TTTA 10\n", [0, 2], range(1399, 1403)),
        # The weight of rs16 is ambiguous, and the next one repeats its row at 1600.
        ("rs16 CA 1\nchr1:1600:A:G A 10\nrs1 G 100\n", [100, 2], range(1598, 1601)),
    ],
)
def test_regions_and_shards_add_up_inside_a_record(compute_scores, text, expected, boundaries):
    """Regression test for W207."""

    def add_results(*selections):
        options = ["-sa0", "--force-variants", "--freeze=all"]
        parts = [compute_scores(text, *options, part)[0].split("/") for part in selections]
        return [sum(map(int, column)) for column in zip(*parts, strict=True)]

    assert add_results("-rchr1") == expected
    assert add_results(*(f"--shard={number}/3" for number in (1, 2, 3))) == expected
    for boundary in boundaries:
        assert add_results(f"-rchr1:1-{boundary}", f"-rchr1:{boundary + 1}-") == expected


def test_region_with_all_weights_has_the_whole_score(start_cluster, tmp_path):
    """Regression test for W217. The deletion's weight joins the SNP's at the region's end."""
    cluster = start_cluster()
    for index, (site, call) in enumerate([("AC A", "0/1"), ("AC A,GC", "0/2"), ("A G", "0/1")]):
        lines = [f"chr1 4000 rs1 {site} . . . GT {call} 0/0"]
        path = write_vcf(tmp_path / "batch.vcf", [f"{index}a", f"{index}b"], lines)
        cluster.ingest_batch(f"batch{index}", "--unlisted=reference", path)
    path = tmp_path / "weights.txt"
    path.write_text("rsid chr pos A1 A2 beta\nrs1 1 4000 A AC 1\nrs1 1 4000 AC A 10\n")
    for regions in ([], ["-rchr1:1-4000"]):
        lines = cluster.run_command("score", "-H", "--weights", path, *regions).stdout.splitlines()
        assert [line.split()[2] for line in lines] == ["11", "20", "10", "20", "10", "20"]


def test_shard_digest_covers_the_effect_allele(store, tmp_path):
    """Regression test for W173."""
    digests = set()
    for effect in "AG":
        path = tmp_path / "weights.txt"
        path.write_text(f"chrom pos ref alt effect_allele beta\nchr1 100 A G {effect} 1\n")
        result = store.run_command("score", "--freeze=all", "--shard=1/1", "--weights", path)
        digests.update(line for line in result.stdout.splitlines() if "snapshot_digest" in line)
    assert len(digests) == 2


def test_batch_with_a_failing_record_has_no_call(compute_scores):
    """Regression test for W139. Batch b has a passing record beside the failing one."""
    for text in ("rs21 A 1\n", "rs22 A 1\n"):
        assert compute_scores(text, "-f.", "-sa0,b0,b1")[0] == "1/2 0/0 0/0"
    assert compute_scores("rs21 A 1\n", "-sa0,b0,b1")[0] == "1/2 0/2 1/2"


def test_sibling_with_a_weight_of_its_own_counts_in_every_batch(compute_scores):
    """Regression test for W213."""
    assert compute_scores("rs2 A 1\nrs20 T 10\n", "-sa1,b0,b1")[0] == "2/4 20/4 2/4"


def test_split_weight_counts_in_the_region_of_its_record(start_cluster, tmp_path):
    """Regression test for W207. The weight of T is ambiguous, but decides the record's region."""
    records = ["chr1 28000 . TG CG,TGT,TGA . . . GT 0/1", "chr1 28000 rs28001 T G . . . GT 0/1"]
    cluster = start_cluster()
    cluster.ingest_batch("a", write_vcf(tmp_path / "a.vcf", ["a"], records))
    rows = ["chr1,28000,T,,1", "chr1,28000,TGA,,10", "chr1,28000,TG,TGA,100"]
    path = tmp_path / "weights.csv"
    path.write_text("\n".join(["chrom,pos,effect_allele,other_allele,beta", *rows, ""]))

    def get_sums(*options):
        result = cluster.run_command("score", "-H", "--force-variants", "--weights", path, *options)
        return [float(value) for value in result.stdout.split()[1:]]

    parts = get_sums("-rchr1:1-28000"), get_sums("-rchr1:28001-")
    assert list(map(sum, zip(*parts, strict=True))) == get_sums() == [2, 200]
