"""Values and header lines in VCF, BCF, PGEN and `calls`."""

import struct

import pytest

from harness import run_program
from harness.modes import IS_CONTROL
from harness.record_store import STORE_HEADER, RecordStore
from harness.vcf_text import define_key, write_vcf

pytestmark = pytest.mark.timeout(900)


@pytest.mark.shares_cluster
def test_vcf_floats_are_exact(directory, cluster):
    """Regression test for W41. VCF output, the default, changes floats that 32 bits hold exactly.

    docs/reference/querying.md: "Cells are returned as they were ingested", and the site columns of
    one whole batch are "Unchanged". docs/reference/input.md allows only the rounding to 32 bits.
    `view` and `calls` print 6 significant digits, as bcftools does; no document says so. The
    control has values of 6 digits.
    """
    store = RecordStore(cluster, directory)
    quality, dosage = ("123456", "0.999999") if IS_CONTROL else ("1234567", "0.9999999")
    header = STORE_HEADER + '##FORMAT=<ID=DS,Number=A,Type=Float,Description="Dosage">\n'
    record = f"chr1 100 . A G {quality} PASS . GT:DS 0/1:{dosage}"
    store.ingest_records("floats", ["S0"], [record], header=header)
    row = store.read_rows("view")[0]
    values = {
        "QUAL": (quality, row["QUAL"]),
        "DS in view": (dosage, row["S0"].split(":")[1]),
        "DS in calls": (dosage, store.read_rows("calls")[0]["DS"]),
    }
    violations = [
        f"{name} was {expected} and is {actual}"
        for name, (expected, actual) in values.items()
        if struct.pack("f", float(expected)) != struct.pack("f", float(actual))
    ]
    assert not violations


@pytest.mark.shares_cluster
def test_calls_end_is_independent_of_unselected_batch(directory, cluster):
    """Regression test for W54. `calls --batch a --fields END` returns `.` once an unselected batch
    defines FORMAT/END.

    In the control the other batch has no such key.
    """
    records = [f"chr1 100 . A <DEL> . . END={end} GT 0/1" for end in (500, 900)]
    header_lines = [define_key("INFO", "END", 1, "Integer")]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["a1"], records, header_lines))
    records = ["chr2 100 . A G . . . GT 0/1"]
    header_lines = [] if IS_CONTROL else [define_key("FORMAT", "END", 1, "Integer")]
    cluster.ingest_batch("b", write_vcf(directory / "b.vcf", ["b1"], records, header_lines))
    output = cluster.run_command("calls", "-H", "--batch=a", "--fields=END,GT").stdout
    ends = [line.split("\t")[5] for line in output.splitlines()]
    assert ends == ["500", "900"], f"END is {ends}, expected 500 and 900"


@pytest.mark.shares_cluster
def test_pgen_dosage_beside_haploid_batch(directory, cluster):
    """Regression test for W53. PGEN doubles the diploid DS of a batch without GT if the other
    selected batch is haploid there.

    In the control the other batch's call is diploid.
    """
    header_lines = [define_key("FORMAT", "DS", "A", "Float")]
    for name, cells in (("a", "DS 1"), ("b", "GT:DS 0/0:0" if IS_CONTROL else "GT:DS 0:0")):
        records = [f"chr1 100 . A G . . . {cells}"]
        cluster.ingest_batch(name, write_vcf(directory / "in.vcf", [name], records, header_lines))
    dosages = []
    for names in ("a", "a,b"):
        cluster.run_command("view", "-s", names, "--fields=GT,DS", "-o", directory / "out.pgen")
        run_program(
            *("plink2", "--threads", 1, "--memory", 700, "--pfile", directory / "out"),
            *("--export", "vcf", "vcf-dosage=DS-force", "--out", directory / "out"),
        )
        dosages.append((directory / "out.vcf").read_text().splitlines()[-1].split("\t")[9])
    assert dosages[0] == dosages[1], f"sample a is {dosages[0]} alone, and {dosages[1]} beside b"


@pytest.mark.shares_cluster
def test_pgen_keeps_calls_without_alternate(directory, cluster):
    """Regression test for W70. PGEN has missing calls for the GT index 1 beside ALT=., which
    plink2's import keeps.
    """
    records = [f"chr1 100 . A {'G' if IS_CONTROL else '.'} . . . GT 0/1 0/0 1/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["A1", "A2", "A3"], records))
    for suffix in ("pgen", "bcf"):
        cluster.run_command("view", "-o", directory / f"query.{suffix}")

    def export_calls(*source):
        options = ("--threads", 1, "--memory", 1024, "--export", "vcf", "--out", directory / "out")
        run_program("plink2", *source, *options)
        return (directory / "out.vcf").read_text().split()[-3:]

    calls = export_calls("--pfile", directory / "query")
    expected = export_calls("--bcf", directory / "query.bcf", "--vcf-half-call", "missing")
    assert calls == expected, f"PGEN has {calls}, expected {expected}"


@pytest.mark.shares_cluster
def test_plink2_reads_haploid_bcf(directory, cluster):
    """Regression test for W87. plink2 imports other genotypes from a query's BCF than from its
    PGEN.

    One selected batch of VCF 4.4 sets the phase bit of every haploid call in the BCF, also in the
    other batches. plink2 2.00a3.5 reads that bit as a part of the allele where a row has only
    haploid calls. In the control, both batches are VCF 4.3 or earlier.
    """
    for name, version in (("a", "4.2"), ("b", "4.3" if IS_CONTROL else "4.4")):
        records = ["chrY 100 . A C . . . GT 0 1", "chrY 200 . A C,G . . . GT 0 2"]
        path = write_vcf(directory / "input.vcf", [f"{name}0", f"{name}1"], records, [], ["chrY"])
        path.write_text(path.read_text().replace("VCFv4.2", f"VCFv{version}"))
        cluster.ingest_batch(name, path)

    def import_genotypes(suffix, *options):
        cluster.run_command("view", "-o", directory / f"query.{suffix}")
        prefix = directory / "imported"
        run_program("plink2", *options, "--memory", 640, "--export", "vcf", "--out", prefix)
        lines = prefix.with_suffix(".vcf").read_text().splitlines()
        return [line.split("\t")[9:] for line in lines if not line.startswith("#")]

    pgen = import_genotypes("pgen", "--pfile", directory / "query")
    bcf = import_genotypes("bcf", "--bcf", directory / "query.bcf", "--vcf-half-call", "missing")
    assert pgen == bcf, f"plink2 has the genotypes {pgen=} and {bcf=}"


@pytest.mark.shares_cluster
def test_encoded_filter_name_gives_valid_bcf(directory, cluster):
    """Regression test for D31. BCF is unreadable if one batch has the FILTER QD<2 and another
    QD%3C2.

    The latter is the name that the store's own BCF has. The control's batches both have QD<2.
    """
    for index, name in enumerate(["QD<2", "QD<2" if IS_CONTROL else "QD%3C2"], start=1):
        records = [f"chr1 {index} . A G . {name} . GT 0/1"]
        lines = [f'##FILTER=<ID={name},Description="Low">']
        path = write_vcf(directory / "a.vcf", [f"S{index}"], records, lines)
        cluster.ingest_batch(f"batch{index}", path)
    cluster.run_command("view", "-o", directory / "output.bcf")
    result = run_program("bcftools", "view", "-H", directory / "output.bcf", check=False)
    assert result.returncode == 0, f"bcftools: exit_code={result.returncode} {result.stderr!r}"


@pytest.mark.shares_cluster
def test_two_encoded_filter_names_stay_distinct(directory, cluster):
    """Regression test for D46. Two FILTER names that both need an encoding get the same name in
    BCF.

    bcftools then stops at the first record of the second one. The control's encodings differ.
    """
    names = ["5<DP<9", "6%3CDP<9" if IS_CONTROL else "5%3CDP<9"]
    records = [f"chr1 {index} . A G . {name} . GT 0/1" for index, name in enumerate(names, start=1)]
    lines = [f'##FILTER=<ID={name},Description="Low">' for name in names]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S"], records, lines))
    cluster.run_command("view", "-o", directory / "output.bcf")
    result = run_program("bcftools", "view", "-H", directory / "output.bcf", check=False)
    record_count = len(result.stdout.splitlines())
    assert record_count == len(records), f"bcftools: {record_count=} of 2 {result.stderr!r}"
