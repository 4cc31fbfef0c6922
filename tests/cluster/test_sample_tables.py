"""Sample and group tables whose meaning depends on the store's names."""

import pytest

from harness.small_vcf import write_small_vcf

SAMPLES = ["S1", "S2", "S12", "S3", "S2 S3", "W1", "W2", "proband", "sibling", "T1", "T12"]


@pytest.fixture(scope="module")
def store(shared_cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("input") / "a.vcf"
    shared_cluster.ingest_batch("a", write_small_vcf(path, SAMPLES, site_count=1))
    return shared_cluster


@pytest.fixture
def run_with_table(store, tmp_path):
    def run_command(*arguments, text, name="table.txt", **options):
        (tmp_path / name).write_text(text)
        return store.run_command(*arguments, tmp_path / name, check=False, **options)

    return run_command


@pytest.mark.parametrize(
    "text", ["S2,\nS1", "S2\nS1", "S1", "day,sample\n3,S2\n4,S1", "FID IID\n0 S1", "0 S2\n0 S1"]
)
@pytest.mark.parametrize("flags", [["--yes"], []])
def test_truncated_table_withdraws_nobody(store, run_with_table, text, flags):
    result = run_with_table("withdraw", *flags, "-S", text=text, name="table.csv", input="y\n")
    assert "may be truncated" in result.stderr
    assert {"S1", "S2"} <= set(store.run_command("samples").stdout.splitlines())


def test_unterminated_name_that_is_no_prefix_is_withdrawn_after_confirmation(store, tmp_path):
    path = tmp_path / "list.txt"
    path.write_text("S1")
    result = store.run_command("withdraw", "-S", path, input="y\n", check=False)
    assert 'is a prefix of "S12"' in result.stderr
    path.write_text("W1")
    assert "Withdrew 1 sample" in store.run_command("withdraw", "-S", path, input="y\n").stderr


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("S3 S3\nS1 S1\n", ["S3", "S1"]),
        ("0\tS3\n0\tS1\n", ["S3", "S1"]),
        ("F S3 0 0 1 -9\nF S1 S2 0 2 -9\n", ["S3", "S1"]),
        ("FID IID\nS3 S3\nS3 S1\n", ["S3", "S1"]),
        ("S2 S3\n", ["S2 S3"]),
    ],
)
def test_plink_list_selects_its_individuals(run_with_table, text, expected):
    header = run_with_table("view", "-h", "-S", text=text).stdout.splitlines()[-1]
    assert header.split("\t")[9:] == expected


@pytest.mark.parametrize("text", ["F S3\nF S1\n", "F\tS3\nF\tS1\n"])
def test_stored_names_do_not_choose_the_column(run_with_table, text):
    """Regression test for L68. Column 1 may name a person who is not stored, beside a relative."""
    result = run_with_table("view", "-h", "-S", text=text)
    assert (result.stdout, "ambiguous" in result.stderr) == ("", True)
    header = run_with_table("view", "-h", "-S", text=text, name="a.keep").stdout.splitlines()[-1]
    assert header.split("\t")[9:] == ["S3", "S1"]


def test_second_column_that_may_be_a_relative_is_not_selected(store, run_with_table):
    assert "ambiguous" in run_with_table("view", "-S", text="S1 S3\n").stderr
    store.run_command("withdraw", "--yes", "W2")
    assert "ambiguous" in run_with_table("view", "-S", text="W2\tS3\n").stderr
    assert "ambiguous" in run_with_table("withdraw", "--yes", "-S", text="other\tS3\n").stderr
    assert "ambiguous" in run_with_table("withdraw", "--yes", "-S", text="S1\tS1\tS3\n").stderr


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("S1\tNorth,Coast\nS2\tNorth\n", {"North": 4, "Coast": 2}),
        ("S1 North,Coast\nS2 North\n", {"North": 4, "Coast": 2}),
        ('S1,"(40,50]"\nS2,"Asian, other"\n', {"(40,50]": 2, "Asian, other": 2}),
        ("S1\tA+,A-,A\n", {"A+": 2, "A-": 2, "A": 2}),
        (
            "S1\t1,-1\nS1\t1.5\nS1\t15\nS1\t1-5\nS1\t10\n",
            dict.fromkeys(["1", "-1", "1.5", "15", "1-5", "10"], 2),
        ),
    ],
)
def test_group_lists_are_split(run_with_table, text, expected):
    lines = run_with_table("count", "--groups", text=text).stdout.splitlines()
    rows = [dict(zip(lines[0].split("\t"), line.split("\t"), strict=True)) for line in lines[1:]]
    assert {row["GROUP"]: int(row["AN"]) for row in rows} == expected


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("S1\tcase\nS2\tCase\n", "spellings of one label"),
        ("S1\tType 1\nS2\ttype_1\n", "spellings of one label"),
        ("S1\tnon-smoker\nS2\tnonsmoker\n", "spellings of one label"),
        ("S1\tcase\nS2\tcase\u00a0\n", "spellings of one label"),
        ("S1\tcase\nS2\tcase.\n", "spellings of one label"),
        ("S1\tcase\nS2\t\uff43ase\n", "spellings of one label"),
        ("S1\tt\u00e9moin\nS2\tte\u0301moin\n", "spellings of one label"),
        ("S1\t01\nS2\t1.0\n", "spellings of one label"),
        ("S1\tAsian, other\n", "one group or a comma-separated list"),
        ("S1\t(40,50]\n", "one group or a comma-separated list"),
        ('S1,"North,Coast"\nS2,North\n', "may be a list"),
        ("S1\tcontrol\nS2\tcon", "may be truncated"),
    ],
)
def test_ambiguous_groups_are_refused(run_with_table, text, message):
    result = run_with_table("count", "--groups", text=text)
    assert (result.returncode, result.stdout) == (1, "")
    assert message in result.stderr


def test_family_name_beside_a_withdrawn_individual_is_not_withdrawn(store, run_with_table):
    store.run_command("withdraw", "--yes", "sibling")
    for text in ["proband\tsibling\n", "proband\tsibling\t0\t0\t1\t-9\n"]:
        assert "ambiguous" in run_with_table("withdraw", "--yes", "-S", text=text).stderr
    result = run_with_table("withdraw", "--yes", "-S", text="id\treason\nproband\tby letter\n")
    assert "Withdrew 1 sample" in result.stderr


def test_name_cut_from_a_withdrawn_one_withdraws_nobody(store, run_with_table):
    store.run_command("withdraw", "--yes", "T12")
    for flags in (["--yes"], []):
        run_with_table("withdraw", *flags, "-S", text="T12\n"[:2], input="y\n")
    assert "T1" in store.run_command("samples").stdout.splitlines()


@pytest.mark.parametrize("label", ["0,5", "0,5 mg", "1,000"])
def test_decimal_comma_does_not_split_a_group(run_with_table, label):
    """Regression test for W133."""
    result = run_with_table("count", "--groups", text=f"sample\tdose\nS1\t{label}\nS2\t5\n")
    assert (result.stdout, "one group or a comma-separated list" in result.stderr) == ("", True)


def test_psam_has_the_stated_family_and_sex(store, run_with_table, tmp_path):
    """Regression test for W177 and W129."""
    arguments = ["view", "-o", tmp_path / "out.pgen", "-S"]
    run_with_table(*arguments, text="S1\tS1\t0\t0\t1\t-9\nS2\tS2\t0\t0\t2\t-9\n").check_returncode()
    assert (tmp_path / "out.psam").read_text().splitlines()[1:] == ["S1\tS1\t1", "S2\tS2\t2"]
    for text, cause in (
        ("IID\tSEX\tsex\nS1\t1\t1\n", "both mean"),
        ("IID\tage\tsex\tarm\nS1\t1\t2\n", "the row has 3 columns"),
    ):
        assert cause in run_with_table(*arguments, text=text).stderr
        assert run_with_table("view", "-S", text=text).returncode == 0


@pytest.mark.parametrize("ending", ["", " 1.5 3.2", " -9\t"])
def test_fam_file_has_any_number_of_phenotypes(run_with_table, tmp_path, ending):
    """Regression test for W177."""
    arguments = ["view", "-o", tmp_path / "out.pgen", "-S"]
    run_with_table(*arguments, text=f"F S1 0 0 2{ending}\n", name="a.fam").check_returncode()
    assert (tmp_path / "out.psam").read_text().splitlines()[1:] == ["F\tS1\t2"]


def test_whole_second_column_is_checked(store, tmp_path):
    """Regression test for W196. The first 300 individuals are not stored."""
    rows = [f"F{index}\tX{index}\n" for index in range(300)]
    (tmp_path / "list.txt").write_text("".join(rows) + "F\tS1\n")
    arguments = ["view", "-h", "--force-samples", "-S", f"^{tmp_path}/list.txt"]
    assert "ambiguous" in store.run_command(*arguments, check=False).stderr
