"""--unlisted and --callable survive an export and its ingest."""

import json

import pytest

from harness import run_program

RECORDS = ["150 A C . . GT 0/1", "160 A C . . GT 0/1"]


def get_declaration(batches):
    listing = json.loads(batches.cluster.run_command("batches", "--json").stdout)
    return listing[-1]["unlisted"], listing[-1]["callable"]


def write_callable_options(directory, text):
    (directory / "targets.bed").write_text(text)
    return "--unlisted=reference", "--callable", directory / "targets.bed"


def export_and_withdraw(batches, file_name, *selection):
    path = batches.directory / file_name
    name = batches.names.pop()
    batches.cluster.run_command("view", "--batch", name, "-o", path, *selection)
    batches.cluster.run_command("withdraw", "--yes", "--batch", name)
    return path


def ingest_export(batches, path, *options):
    """Returns the message of a refusal, or None."""
    name = f"{batches.directory.name}-restored"
    arguments = ("ingest", "--batch", name, "--allow-reused-names", *options, path)
    result = batches.cluster.run_command(*arguments, check=False)
    if result.returncode != 0:
        return result.stderr
    batches.names.append(name)
    return None


@pytest.mark.parametrize("file_name", ["export.bcf", "export.vcf"])
def test_export_restores_its_callable_regions(batches, tmp_path, file_name):
    batches.add_batch(["1 A C . . GT 0/1", "200 A C . . GT 0/1", "201 A C . . GT 0/1"])
    options = write_callable_options(tmp_path, "chr1\t0\t5\nchr1\t100\t200\nchr2\t7\t9\n")
    batches.add_batch(RECORDS, *options)
    expected = batches.count_alleles()
    for restore_options in [(), options]:
        path = export_and_withdraw(batches, file_name)
        assert "would widen" in ingest_export(batches, path, "--unlisted=reference")
        assert ingest_export(batches, path, *restore_options) is None
        assert get_declaration(batches) == ("reference", {"range_count": 3})
        assert batches.count_alleles() == expected
    assert "##fidelis_unlisted" not in batches.cluster.run_command("view", "-h").stdout


def test_callable_regions_may_only_shrink(batches, tmp_path):
    batches.add_batch(RECORDS, *write_callable_options(tmp_path, "chr1\t100\t200\n"))
    path = export_and_withdraw(batches, "export.bcf")
    for text in ["chr1\t99\t200\n", "chr1\t100\t201\n", "chr2\t100\t200\n"]:
        options = write_callable_options(tmp_path, text)
        assert "would widen" in ingest_export(batches, path, "--part=1/1", *options)
    options = write_callable_options(tmp_path, "chr1\t100\t155\nchr1\t158\t200\n")
    assert ingest_export(batches, path, *options) is None
    assert get_declaration(batches) == ("reference", {"range_count": 2})


def test_fixed_site_list_does_not_become_reference(batches):
    batches.add_batch(RECORDS, "--unlisted=missing")
    path = export_and_withdraw(batches, "export.bcf")
    assert "would widen" in ingest_export(batches, path, "--unlisted=reference")
    assert ingest_export(batches, path) is None
    assert get_declaration(batches) == ("missing", None)


def test_filtered_export_does_not_inherit_reference(batches):
    batches.add_batch(RECORDS, "--unlisted=reference")
    path = export_and_withdraw(batches, "export.vcf")
    path.write_text("".join(path.read_text().splitlines(keepends=True)[:-1]))
    assert "a removed site would read as reference" in ingest_export(batches, path)
    assert ingest_export(batches, path, "--unlisted=missing") is None


@pytest.mark.parametrize("selects_region", [True, False])
def test_partial_export_is_not_widened(batches, tmp_path, selects_region):
    options = write_callable_options(tmp_path, "chr1\t100\t200\n")
    batches.add_batch([f"{record} 0/1" for record in RECORDS], *options)
    selection = ("-r", "chr1") if selects_region else ("-s", f"{batches.names[0]}-0")
    path = export_and_withdraw(batches, "export.vcf", *selection)
    assert "101-200" not in path.read_text()
    assert "would widen" in ingest_export(batches, path, "--unlisted=reference")
    for text in ["chr1\t100\t201\n", "chr1\t100\t200\nchr2\t0\t5\n"]:
        options = write_callable_options(tmp_path, text)
        assert "other --callable regions" in ingest_export(batches, path, *options)
    options = write_callable_options(tmp_path, "chr1\t150\t200\nchr1\t100\t160\n")
    assert ingest_export(batches, path, *options) is None
    assert get_declaration(batches) == ("reference", {"range_count": 1})
    export_and_withdraw(batches, "unused.vcf")
    assert ingest_export(batches, path) is None
    assert get_declaration(batches) == (None, None)


def test_export_of_several_batches_is_not_widened(batches, tmp_path):
    batches.add_batch(RECORDS, *write_callable_options(tmp_path, "chr1\t100\t200\n"))
    wider_options = write_callable_options(tmp_path, "chr1\t100\t300\n")
    batches.add_batch(RECORDS, *wider_options)
    path = batches.directory / "export.bcf"
    batches.cluster.run_command("view", "-o", path)
    while batches.names:
        batches.cluster.run_command("withdraw", "--yes", "--batch", batches.names.pop())
    assert "would widen" in ingest_export(batches, path, "--unlisted=reference")
    assert "other --callable regions" in ingest_export(batches, path, *wider_options)
    assert ingest_export(batches, path) is None
    assert get_declaration(batches) == (None, None)


@pytest.mark.parametrize(
    ("other_policy", "expected_policy"), [("missing", "missing"), ("reference", None)]
)
def test_fixed_site_list_among_several_batches_does_not_become_reference(
    batches, other_policy, expected_policy
):
    """Regression test for W105."""
    batches.add_batch(RECORDS, "--unlisted=missing")
    batches.add_batch(RECORDS, f"--unlisted={other_policy}")
    path = batches.directory / "export.bcf"
    batches.cluster.run_command("view", "-o", path)
    while batches.names:
        batches.cluster.run_command("withdraw", "--yes", "--batch", batches.names.pop())
    error = ingest_export(batches, path, "--unlisted=reference")
    assert error and "would widen. Omit --unlisted" in error
    assert ingest_export(batches, path) is None
    assert get_declaration(batches) == (expected_policy, None)


def test_region_of_a_fixed_site_list_does_not_become_reference(batches):
    batches.add_batch(RECORDS, "--unlisted=missing")
    path = export_and_withdraw(batches, "export.bcf", "-r", "chr1:150")
    assert "would widen" in ingest_export(batches, path, "--unlisted=reference")


def test_plink2_imports_the_export_of_an_exome(batches, tmp_path):
    starts = range(100, 220_000_000, 2000)
    text = "".join(
        f"chr{number}\t{start}\t{start + 200}\n" for number in (1, 2) for start in starts
    )
    batches.add_batch(RECORDS, *write_callable_options(tmp_path, text))
    path = export_and_withdraw(batches, "export.bcf")
    limits = ("--threads", 1, "--memory", 1000)
    run_program("plink2", "--bcf", path, "--make-pgen", *limits, cwd=tmp_path)
    assert ingest_export(batches, path) is None
    assert get_declaration(batches) == ("reference", {"range_count": 2 * len(starts)})


def test_ranges_of_two_exports_are_refused(batches, tmp_path):
    batches.add_batch(RECORDS, *write_callable_options(tmp_path, "chr1\t100\t200\n"))
    path = export_and_withdraw(batches, "export.vcf")
    path.write_text(path.read_text().replace("#CHROM", "##fidelis_callable=chr1:1-101\n#CHROM"))
    assert "overlap at chr1:101" in ingest_export(batches, path)
