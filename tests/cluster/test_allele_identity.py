"""Which records of different batches share a row."""

import re
import subprocess
from pathlib import Path

import pytest

from harness import Cluster
from harness.literal_batches import COMMON_KEYS, LiteralBatches
from harness.modes import IS_CONTROL
from harness.record_store import STORE_HEADER, RecordStore
from harness.vcf_text import define_key, write_chr1_vcf, write_vcf

pytestmark = pytest.mark.timeout(900)


PAGE_PATH = Path(__file__).resolve().parents[2] / "docs/guide/delivery.md"
REFERENCE = "GATTACAGGTCATTGACTGTACGCTAGGATCCATGTTAGC"
HEADER = f"""##fileformat=VCFv4.2
##contig=<ID=chr1,length={len(REFERENCE)}>
##INFO=<ID=END,Number=1,Type=Integer,Description="End">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT"""


def write_normalized_batch(directory, name, alternates, has_blocks):
    second_call = "0/2" if "," in alternates else "0/0"
    records = [f"chr1\t21\t.\tACGCT\t{alternates}\t.\t.\t.\tGT\t0/1\t{second_call}"]
    if has_blocks:
        records.insert(0, "chr1\t1\t.\tG\t<*>\t.\t.\tEND=20\tGT\t0/0\t0/0")
        records.append("chr1\t26\t.\tA\t<*>\t.\t.\tEND=40\tGT\t0/0\t0/0")
    text = "\n".join([f"{HEADER}\t{name}1\t{name}2", *records]) + "\n"
    path = directory / f"{name}.vcf"
    # The page's last command is the one that applies to such records.
    documented_command = re.findall(r"`(bcftools norm .*?) REFERENCE`", PAGE_PATH.read_text())[-1]
    command = [*documented_command.split(), directory / "reference.fa", "-o", path]
    subprocess.run(command, input=text, text=True, check=True, capture_output=True)
    return path


@pytest.mark.parametrize("variant", ["default", "variants-only"], indirect=True)
def test_documented_normalization_gives_one_row(directory, variant):
    """Regression test for W90. After the normalization of docs/guide/delivery.md, an indel has one
    row.

    Two batches have one carrier each of the insertion 21 A>ACGC, spelled as freebayes does. In one,
    the record also has a SNP. `bcftools norm` without -m- removes that record's padding base, which
    leaves the insertion as 22 C>CGCC. In the variant "variants-only" the batches have no reference
    blocks, and are ingested with `--unlisted reference`. In the control the record has no SNP.
    """
    (directory / "reference.fa").write_text(f">chr1\n{REFERENCE}\n")
    has_blocks = "variants-only" not in variant
    options = [] if has_blocks else ["--unlisted", "reference"]
    batches = {"a": "ACGCCGCT", "b": "ACGCCGCT" if IS_CONTROL else "ACGCCGCT,AAGCT"}
    with Cluster(directory / "cluster") as cluster:
        for name, alternates in batches.items():
            path = write_normalized_batch(directory, name, alternates, has_blocks)
            result = cluster.run_command("ingest", "--batch", name, *options, path, check=False)
            if "not left-aligned" in result.stderr:
                pytest.fail(f"the normalized file is refused: {result.stderr.strip()}")
            result.check_returncode()
        rows = [line.split("\t") for line in cluster.run_command("count", "-H").stdout.splitlines()]
    insertions = [row[1:7] for row in rows if len(row[3]) > len(row[2])]
    expected = [["21", "A", "ACGC", "2", "8", "0.25"]]
    assert insertions == expected, f"POS, REF, ALT, AC, AN and AF: {insertions=} {expected=}"


@pytest.mark.shares_cluster
def test_block_length_does_not_separate_equal_variants(directory, cluster):
    """Regression test for W27. Another sample's FORMAT/LEN gives one variant a separate row in each
    batch.

    docs/reference/querying.md: `--merge-alleles` joins records as `bcftools merge` does, unless
    their END or SVLEN differ. docs/reference/matrix.md: with `--split-alleles` an allele is "always
    in one row". These records have neither END nor SVLEN; each starts a block for a reference
    sample, as VCF 4.5 allows. The control has equal block lengths.
    """
    store = RecordStore(cluster, directory)
    header = STORE_HEADER.replace("VCFv4.2", "VCFv4.5")
    header += '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">\n'
    for name, length in (("A", 50), ("B", 50 if IS_CONTROL else 20)):
        records = [
            f"chr1 {position} . A {allele},<*> . PASS . GT:LEN 0/1:. 0/0:{length}"
            for position, allele in ((100, "G"), (200, "*"), (300, "A[chr2:5["))
        ]
        store.ingest_records(name, [f"{name}0", f"{name}1"], records, header=header)
    violations = []
    for command in (["view", "--merge-alleles"], ["count"]):
        positions = [row["POS"] for row in store.read_rows(*command)]
        if positions != ["100", "200", "300"]:
            violations.append(f"{' '.join(command)} has rows at POS={positions}")
    assert not violations


RECORDS = [
    "chr1 1000 . A <DEL> . PASS END=2000;SVLEN=-1000 GT 0/1 0/0",
    "chr1 3000 . G G]chr2:100] . PASS SVTYPE=BND GT 0/1 0/0",
    # Before VCF 4.4, SVLEN is the difference in length, which for an inversion is 0.
    "chr1 4000 . A <INV> . PASS END=4100;SVLEN=0 GT 0/1 0/0",
]
RESPELLED_RECORDS = [
    "chr1 1000 . N <DEL> . PASS END=2000;SVLEN=-1000 GT 0/1 0/0",
    "chr1 3000 . g g]chr2:100] . PASS SVTYPE=BND GT 0/1 0/0",
    "chr1 4000 . A <INV>,<DUP> . PASS END=4100;SVLEN=0,100 GT 0/1 0/0",
]


@pytest.mark.shares_cluster
def test_equal_structural_alleles_share_a_row(directory, cluster):
    """Regression test for W25. One structural allele gets two rows, each with a part of its
    carriers and a defined AF.

    docs/reference/matrix.md: "Symbolic alleles match when their span and the absolute value of
    SVLEN agree", "Letter case never separates rows", and with `--split-alleles` an allele is
    "always in one row". The second batch has the first one's alleles with REF=N, which ingest
    accepts as any base; with a lower-case base in a breakend; and beside another ALT allele. The
    control spells them equally.
    """
    store = RecordStore(cluster, directory)
    store.ingest_records("first", ["A0", "A1"], RECORDS, "--unlisted=reference")
    records = RECORDS if IS_CONTROL else RESPELLED_RECORDS
    store.ingest_records("second", ["B0", "B1"], records, "--unlisted=reference")
    rows = [row for row in store.read_rows("count") if row["ALT"] != "<DUP>"]
    violations = []
    for position in ("1000", "3000", "4000"):
        matches = [row for row in rows if row["POS"] == position]
        if [(row["AC"], row["AN"]) for row in matches] != [("2", "8")]:
            texts = [
                "{REF}>{ALT} END={END} AC={AC} AN={AN} AF={AF}".format(**row) for row in matches
            ]
            violations.append(f"POS={position} has {texts}, expected one row with AC=2 AN=8")
    assert not violations


@pytest.mark.shares_cluster
def test_merged_row_has_no_stale_end(directory, cluster):
    """Regression test for W31. `--merge-alleles` joins records whose END and SVLEN differ, and
    keeps the first one's END.

    docs/reference/querying.md: "Records whose END or SVLEN differ: Separate rows". Two deletions
    that are spelled in bases become one row whose END is 500 bases before the end of its REF, so a
    reader that uses END takes the longer deletion for a short one. The control spells them as
    `<DEL>`.
    """
    store = RecordStore(cluster, directory)
    for name, length in (("A", 60), ("B", 560)):
        alleles = "A <DEL>" if IS_CONTROL else "A" + "CG" * (length // 2) + " A"
        info = f"END={1000 + length};SVLEN=-{length};SVTYPE=DEL"
        store.ingest_records(name, [f"{name}0"], [f"chr1 1000 . {alleles} . PASS {info} GT 0/1"])
    rows = store.read_rows("view", "--merge-alleles", "--no-info")
    (row,) = [row for row in rows if row["B0"] not in ("./.", "0/0")]
    info = dict(pair.split("=") for pair in row["INFO"].split(";"))
    if info.get("END", "1560") == "1560":
        return
    pytest.fail(f"the deletion that ends at 1560 is in a row with {row['INFO']}")


@pytest.mark.shares_cluster
def test_sequence_resolved_deletion_carrier_is_not_reference(directory, cluster):
    """Regression test for W24. The homozygous carrier of an 801-base deletion is 0/0 for the same
    `<DEL>`.

    docs/reference/matrix.md: nothing is assumed "for a carrier of an overlapping allele", except
    for "a small variant inside a symbolic allele", and "Rule 2 does not apply to a structural
    variant where the batch has an overlapping one, because they may be two estimates of one event".
    Both fail when the batch spells its deletion in bases, with SVTYPE, SVLEN and END. The control
    spells it as `<DEL>`.
    """
    store = RecordStore(cluster, directory)

    def make_record(position, alleles, calls):
        info = f"END={position + 801};SVTYPE=DEL;SVLEN=-801"
        return f"chr1 {position} . {alleles} . PASS {info} GT {calls}"

    records = [make_record(position, "A <DEL>", "0/1 0/0") for position in (2000, 5000)]
    store.ingest_records("symbolic", ["A0", "A1"], records, "--unlisted=reference")
    alleles = "A <DEL>" if IS_CONTROL else "A" + "CG" * 400 + "T A"
    records = [make_record(position, alleles, "1/1 0/0") for position in (2000, 5003)]
    store.ingest_records("resolved", ["CARRIER", "B1"], records, "--unlisted=reference")
    violations = [
        f"the 1/1 carrier is 0/0 for ALT={row['ALT']} at POS={row['POS']}"
        for row in store.read_rows("view", "--split-alleles")
        if row["CARRIER"] == "0/0"
    ]
    assert not violations


KEYS = [*COMMON_KEYS, "INFO RN A Integer", "INFO RUS . String", "INFO RUC . Float"]


def test_tandem_repeat_keeps_its_own_count(directory):
    """Regression test for W66. The split row of a <CNV:TR> has its own RUS and RUC.

    VCF 4.4 needs RN only if a <CNV:TR> has several repeat sequences. Without RN, a <DEL> before two
    repeats shifts their values: the carrier of 10 units is in the row of 40 units, and is counted
    with another batch's carrier of 40. In the control the record has RN.
    """
    info = "SVLEN=30,30,30;RUS=CAG,CAG;RUC=10,40" + ";RN=0,1,1" * IS_CONTROL
    with Cluster(directory / "cluster") as cluster:
        batches = LiteralBatches(cluster, directory)
        batches.add_batch([f"100 A <DEL>,<CNV:TR>,<CNV:TR> . {info} GT 2/2 0/3"], keys=KEYS)
        batches.add_batch(["100 A <CNV:TR> . SVLEN=30;RUS=CAG;RUC=40 GT 0/1"], keys=KEYS)
        rows, _ = batches.run_query("view", "--split-alleles")
    actual = [row[9:] for row in rows if "RUC=40" in row[7]]
    expected = [["0/0", "0/1", "0/1"]]
    assert actual == expected, f"the row of RUC=40 has {actual}, {expected=}"


HEADER_LINES = [
    '##INFO=<ID=SVLEN,Number=A,Type=Integer,Description="Length">',
    '##INFO=<ID=RUS,Number=.,Type=String,Description="Repeat unit">',
    '##INFO=<ID=RUC,Number=.,Type=Float,Description="Repeat count">',
]


@pytest.mark.shares_cluster
def test_tandem_repeat_alleles_stay_distinct(directory, cluster):
    """Regression test for W28. <CNV:TR> alleles of one span with different repeat counts are
    different alleles.
    """
    for batch, repeat_count, length in (("a", 12, 30), ("b", 45, 33 if IS_CONTROL else 30)):
        record = f"chr1 100 . T <CNV:TR> . . SVLEN={length};RUS=CAG;RUC={repeat_count} GT 0/1"
        path = write_chr1_vcf(
            directory / f"{batch}.vcf", [f"{batch}1"], [record], HEADER_LINES, "4.4"
        )
        cluster.ingest_batch(batch, path)
    output = cluster.run_command("count", "-H", "--carriers").stdout
    allele_counts = [int(row.split("\t")[4]) for row in output.splitlines()]
    assert allele_counts == [
        1,
        1,
    ], f"alleles of 12 and 45 repeats: AC={allele_counts}, expected [1, 1]"


@pytest.mark.shares_cluster
def test_count_ignores_partner_position(directory, cluster):
    """Regression test for W84. `count` and `view --split-alleles` of one batch give different AN
    after a translocation.

    By docs/reference/matrix.md, a <TRA> with CHR2 covers only its REF, and a sample inside its
    FORMAT/LEN block is reference. In the control, the END on CHR2 is less than the position of the
    later variant.
    """
    header_lines = [
        define_key("INFO", "END", 1, "Integer"),
        define_key("INFO", "CHR2", 1, "String"),
        define_key("FORMAT", "LEN", 1, "Integer"),
    ]
    records = [
        f"chr1 100 . A <TRA> . . CHR2=chr2;END={150 if IS_CONTROL else 90000} GT 0/1 0/0",
        "chr1 4000 . A <*> . . . GT:LEN 0/0:2000 0/0:10",
        "chr1 5000 . A G . . . GT ./. 0/1",
    ]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S0", "S1"], records, header_lines))
    count_row = cluster.run_command("count", "-H", "-rchr1:5000").stdout.splitlines()[-1].split()
    view_row = cluster.view_records("--split-alleles", "-rchr1:5000")[-1].split()
    has_bug = count_row[4:7] != ["1", "4", "0.25"] or "AN=4;" not in view_row[7]
    description = f"count has AC, AN, AF={count_row[4:7]}, and view has {view_row[7]}"
    assert not has_bug, description


@pytest.mark.shares_cluster
def test_partner_position_is_no_allele_end(directory, cluster):
    """Regression test for W80. The END of a translocation, a position on CHR2, is taken for the end
    of its allele.

    Its carriers are missing at all unlisted sites up to that number, and a batch whose blocks or
    callable regions end before it is missing in its row. The control's END is before POS.
    """
    keys = [define_key("INFO", "END", 1, "Integer"), define_key("INFO", "CHR2", 1, "String")]
    info = f"CHR2=chr2;END={5 if IS_CONTROL else 90000}"
    (directory / "callable.bed").write_text("chr1\t0\t60000\n")
    batches = {
        "a": [
            f"chr1 100 . A <TRA> . . {info} GT 0/1",
            f"chr1 200 . A A[chr2:90000[ . . {info} GT 0/1",
            "chr1 7000 . A <DEL> . . CHR2=chr1;END=7100 GT 0/1",
        ],
        "b": ["chr1 5000 . A G . . . GT 0/1", "chr1 7050 . A G . . . GT 0/1"],
    }
    for name, records in batches.items():
        path = write_vcf(directory / f"{name}.vcf", [name], records, keys)
        options = ["--unlisted=reference", f"--callable={directory / 'callable.bed'}"]
        cluster.ingest_batch(name, *options, path)
    answers = [
        [" ".join(row.split()[9:]) for row in cluster.view_records("-H", *form)]
        for form in ([], ["--merge-alleles"], ["--split-alleles"])
    ]
    counts = [row.split()[5] for row in cluster.run_command("count", "-H").stdout.splitlines()]
    expected = ["0/1 0/0", "0/1 0/0", "0/0 0/1", "0/1 0/0", "./. 0/1"]
    assert answers == [expected] * 3 and counts == list("44442"), f"GT={answers} AN={counts}"
