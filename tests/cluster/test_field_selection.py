"""Queries of LGT batches, and of the fields that a layout holds."""

import pytest

from harness import run_program
from harness.modes import IS_CONTROL
from harness.record_store import STORE_HEADER, RecordStore
from harness.vcf_text import GENOTYPE_LINE, define_key, write_vcf

pytestmark = pytest.mark.timeout(900)


LOCAL_HEADER = STORE_HEADER.replace("VCFv4.2", "VCFv4.5").replace("ID=GT,", "ID=LGT,")
LOCAL_HEADER += '##FORMAT=<ID=LAA,Number=.,Type=Integer,Description="Local alleles">\n'


@pytest.mark.shares_cluster
def test_local_genotype_carriers_are_counted(directory, cluster):
    """Regression test for W14. `count` and `calls` silently omit carriers whose call is in LGT.

    docs/reference/matrix.md: "A batch with LGT instead of GT is counted by LGT". That fails if the
    header also defines GT, although no record has it, and for an LGT with a phase prefix of VCF
    4.4. The control has neither.
    """
    genotype_line = '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">\n'
    store = RecordStore(cluster, directory)
    record = "chr1 100 . A G,T . PASS . LGT:LAA "
    header = LOCAL_HEADER if IS_CONTROL else LOCAL_HEADER + genotype_line
    store.ingest_records("defines-gt", ["UNUSED_GT_LINE"], [record + "0/1:2"], header=header)
    call = "0|1:2" if IS_CONTROL else "|0|1:2"
    store.ingest_records("prefix", ["PHASE_PREFIX"], [record + call], header=LOCAL_HEADER)
    carriers = [row["SAMPLE"] for row in store.read_rows("calls", "--fields", "GT")]
    row = store.read_rows("count")[1]
    if carriers == ["UNUSED_GT_LINE", "PHASE_PREFIX"] and row["AC"] == "2":
        return
    pytest.fail(f"A>T has AC={row['AC']} and carriers={carriers}, expected both samples")


LOCAL_LINE = '##FORMAT=<ID=LGT,Number=1,Type=String,Description="Local genotype">\n'


@pytest.mark.shares_cluster
def test_unused_local_genotype_allows_position_layout(directory, cluster):
    """Regression test for W14. `count --layout position` refuses a batch whose header defines an
    LGT that no record has.

    The batch has a position-major copy of GT, its only field. The control does not define LGT.
    """
    store = RecordStore(cluster, directory)
    header = STORE_HEADER if IS_CONTROL else STORE_HEADER + LOCAL_LINE
    records = ["chr1 10 . A G . . . GT 0/1"]
    store.ingest_records("cohort", ["S0"], records, "--position-fields=GT", header=header)
    store.cluster.wait_for_chunks()
    result = store.run_query("count", "--layout=position")
    assert result.returncode == 0, result.stderr.strip()


@pytest.mark.shares_cluster
def test_pgen_has_local_genotype_calls(directory, cluster):
    """Regression test for W52. PGEN of samples from one LGT batch has only missing calls, with exit
    code 0 and no warning.

    The control also selects a sample of another batch, which gives the same samples their calls.
    """
    header_lines = [
        define_key("FORMAT", "LGT", 1, "String"),
        define_key("FORMAT", "LAA", ".", "Integer"),
    ]
    records = ["chr1 100 . A G . . . LGT:LAA 0/1:1 1/1:1"]
    path = write_vcf(directory / "a.vcf", ["a1", "a2"], records, header_lines)
    path.write_text(path.read_text().replace(GENOTYPE_LINE + "\n", ""))
    cluster.ingest_batch("a", path)
    records = ["chr1 100 . A G . . . GT 0/1"]
    cluster.ingest_batch("b", write_vcf(directory / "b.vcf", ["b1"], records))
    names = "a1,a2,b1" if IS_CONTROL else "a1,a2"
    result = cluster.run_command("view", "-s", names, "-o", directory / "out.pgen", check=False)
    if result.returncode != 0:
        return
    run_program(
        *("plink2", "--threads", 1, "--memory", 700, "--pfile", directory / "out"),
        *("--export", "vcf", "--out", directory / "out"),
    )
    calls = (directory / "out.vcf").read_text().splitlines()[-1].split("\t")[9:11]
    assert calls == ["0/1", "1/1"], f"0/1 and 1/1 are exported as {calls}; stderr={result.stderr!r}"


@pytest.mark.shares_cluster
def test_split_local_field_needs_no_other_selection(directory, cluster):
    """Regression test for D22. `view --split-alleles --fields GT,LAD` fails, while `calls` returns
    the cells.
    """
    keys = [define_key("FORMAT", name, ".", "Integer") for name in ("LAA", "LAD")]
    records = ["chr1 100 . A G,T . . . GT:LAA:LAD 1/2:1,2:0,4,5"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["A1"], records, keys))
    fields = "--fields=GT,LAA,LAD" if IS_CONTROL else "--fields=GT,LAD"
    calls = cluster.run_command("calls", "-H", fields).stdout.splitlines()
    expected = [":".join(line.split("\t")[5:]) for line in calls]
    result = cluster.run_command("view", "-H", "--split-alleles", fields, check=False)
    cells = [line.split("\t")[9] for line in result.stdout.splitlines()]
    assert cells == expected, f"view has {cells}, calls has {expected} {result.stderr.strip()}"


@pytest.mark.shares_cluster
def test_end_definition_needs_no_unused_field(directory, cluster):
    """Regression test for D48. A query of the --position-fields of two batches is refused, or reads
    the sample-major chunks.

    docs/reference/ingest.md promises the position-major copy for these keys. As GATK's headers do,
    both define END and MIN_DP, which no record has. The control does not define END.
    """
    header_lines = [define_key("FORMAT", name, 1, "Integer") for name in ("DP", "GQ", "MIN_DP")]
    if not IS_CONTROL:
        header_lines.append(define_key("INFO", "END", 1, "Integer"))
    for name in ("first", "second"):
        records = ["chr1 100 . A C . . . GT:DP:GQ 0/1:30:99"]
        path = write_vcf(directory / f"{name}.vcf", [name], records, header_lines)
        cluster.ingest_batch(name, "--position-fields=GT,DP", "--", path, wait=True)
    result = cluster.run_command("view", "-H", "--fields=GT,DP", "--layout=position", check=False)
    has_bug = result.returncode != 0 or result.stdout.split()[9:] != ["0/1:30"] * 2
    assert not has_bug, f"{result.stdout=} {result.stderr=}"
