"""Monomorphic repeat loci are no reference blocks."""

import pytest

from harness.modes import IS_CONTROL
from harness.vcf_text import define_key, write_vcf

pytestmark = pytest.mark.timeout(900)


@pytest.mark.shares_cluster
def test_repeat_record_keeps_unlisted_reference(directory, cluster):
    """Regression test for W68. One monomorphic repeat record cancels `--unlisted reference` on all
    contigs.

    ExpansionHunter, HipSTR and TRGT write such a record as ALT=. with END, and without SVTYPE.
    Nothing warns, and a singleton among 100 samples gets a defined AF of 0.5. The control's record
    has an ALT.
    """
    path = write_vcf(directory / "a.vcf", ["A0"], ["chr1 100 . A G . . . GT 0/1"])
    cluster.ingest_batch("a", "--unlisted=reference", path)
    alternate = "<STR21>" if IS_CONTROL else "."
    records = [
        "chr1 200 . A G . . . GT 0/1" + " 0/0" * 98,
        f"chr2 5000 . C {alternate} . PASS END=5060;RU=CGG GT" + " 0/0" * 99,
    ]
    keys = [define_key("INFO", "END", 1, "Integer"), define_key("INFO", "RU", 1, "String")]
    path = write_vcf(directory / "b.vcf", [f"B{index}" for index in range(99)], records, keys)
    ingest = cluster.run_command("ingest", "--batch=b", "--unlisted=reference", path, check=False)
    if "block" in ingest.stderr:
        return
    ingest.check_returncode()
    counts = cluster.run_command("count", "-H", "-r", "chr1:100").stdout.split()[4:7]
    assert counts[2] in ("0.005", "."), f"AC, AN and AF are {counts}, expected AF=0.005"


@pytest.mark.shares_cluster
def test_locus_call_is_independent_of_other_declaration(directory, cluster):
    """Regression test for W76. In stored rows, rule 3 applies to a monomorphic locus only if some
    batch declares --unlisted.

    docs/reference/matrix.md applies that rule to every row that such a locus covers completely.
    Without a declaration, `view` returns ./. for its 0/0, and counts it neither in AN nor in AF.
    Selecting an unrelated batch with a declaration changes that cell. The control's record is an
    ordinary block.
    """
    path = write_vcf(directory / "a.vcf", ["carrier"], ["chr1 205 . C T . PASS . GT 0/1"])
    cluster.ingest_batch("a", path)
    key_name = "DP" if IS_CONTROL else "PERIOD"
    keys = [define_key("INFO", name, 1, "Integer") for name in ("END", key_name)]
    records = [f"chr1 200 . C . . PASS END=220;{key_name}=3 GT 0/0"]
    cluster.ingest_batch("b", write_vcf(directory / "b.vcf", ["called"], records, keys))
    path = write_vcf(directory / "c.vcf", ["other"], ["chr2 100 . A G . PASS . GT 0/1"])
    cluster.ingest_batch("c", "--unlisted=missing", path)
    calls = {}
    for options in ("--batch=a,b", "--batch=a,b,c", "--batch=a,b -fPASS"):
        columns = cluster.view_records("-rchr1:205", *options.split())[-1].split("\t")
        calls[options] = columns[10], columns[7]
    has_bug = any(genotype != "0/0" for genotype, _ in calls.values())
    assert not has_bug, f"the locus has 0/0; inside it, GT and INFO by option are {calls}"


@pytest.mark.shares_cluster
def test_locus_calls_apply_inside_its_span(directory, cluster):
    """Regression test for W75. Inside a monomorphic locus, its no-call is assumed 0/0, and its 0/0
    is unlisted.

    docs/reference/matrix.md exempts such a locus only from rule 4, so rule 3 applies to its span.
    The control's record has another INFO key than PERIOD, and so is an ordinary block.
    """
    path = write_vcf(directory / "a.vcf", ["carrier"], ["chr1 205 . C T . . . GT 0/1"])
    cluster.ingest_batch("a", path)
    key_name = "DP" if IS_CONTROL else "PERIOD"
    keys = [define_key("INFO", name, 1, "Integer") for name in ("END", key_name)]
    records = [f"chr1 200 . C . . PASS END=220;{key_name}=3 GT 0/0 ./."]
    cluster.ingest_batch("b", write_vcf(directory / "b.vcf", ["called", "uncalled"], records, keys))
    calls = {}
    for policy in ("reference", "missing"):
        row = cluster.view_records("--split-alleles", f"--unlisted={policy}")[-1]
        calls[policy] = row.split("\t")[10:]
    has_bug = any(genotypes != ["0/0", "./."] for genotypes in calls.values())
    assert not has_bug, f"the locus has 0/0 and ./.; inside it, the calls by --unlisted are {calls}"


@pytest.mark.shares_cluster
def test_spelled_locus_keeps_unlisted_reference(directory, cluster):
    """Regression test for W81. A monomorphic repeat locus without a known INFO key cancels
    `--unlisted reference`.

    Its REF spells the whole locus, as that of no reference block does. The control's record has an
    ALT allele.
    """
    path = write_vcf(directory / "a.vcf", ["a"], ["chr1 100 . A G . . . GT 0/1"])
    cluster.ingest_batch("a", "--unlisted=reference", path)
    records = [
        "chr1 200 . A G . . . GT 0/1",
        f"chr2 5000 . CAGCAG {'CAGCTG' if IS_CONTROL else '.'} . PASS END=5005;UNIT=CAG GT 0/0",
    ]
    keys = [define_key("INFO", "END", 1, "Integer"), define_key("INFO", "UNIT", 1, "String")]
    path = write_vcf(directory / "b.vcf", ["b"], records, keys)
    cluster.ingest_batch("b", "--unlisted=reference", path)
    counts = cluster.run_command("count", "-H", "-rchr1:100").stdout.split()[4:7]
    assert counts == ["1", "4", "0.25"], f"AC, AN and AF are {counts}"


@pytest.mark.shares_cluster
def test_deletion_beside_locus_has_no_inflated_frequency(directory, cluster):
    """Regression test for W71. An allele that partly overlaps a monomorphic repeat locus has a
    defined AF of 0.5 for 0.005.

    Rule 4 of docs/reference/matrix.md does not count such a locus. A left-aligned deletion in a
    repeat starts one base before it. The control's locus has an ALT allele without a carrier.
    """
    path = write_vcf(directory / "a.vcf", ["A0"], ["chr1 4999 . ACGG A . . . GT 0/1"])
    cluster.ingest_batch("a", "--unlisted=reference", path)
    alternate = "CGGCGGCGGCAG" if IS_CONTROL else "."
    records = [f"chr1 5000 . {'CGG' * 4} {alternate} . PASS END=5011;PERIOD=3 GT" + " 0/0" * 99]
    keys = [define_key("INFO", name, 1, "Integer") for name in ("END", "PERIOD")]
    path = write_vcf(directory / "b.vcf", [f"B{index}" for index in range(99)], records, keys)
    cluster.ingest_batch("b", "--unlisted=reference", path)
    counts = cluster.run_command("count", "-H", "-rchr1:4999").stdout.split()[4:7]
    assert counts[2] in ("0.005", "."), f"AC, AN and AF are {counts}, expected AF=0.005"
