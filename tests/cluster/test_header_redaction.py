"""Irregular header lines that name a withdrawn sample."""

import pytest

from harness import Cluster, run_program
from harness.batch_inputs import ingest_with_header_lines
from harness.errors import require_condition
from harness.modes import IS_CONTROL
from harness.servers import start_fast_erasure_cluster
from harness.small_vcf import write_small_vcf
from harness.vcf_text import GENOTYPE_LINE, write_chr1_vcf, write_vcf, write_vcf_with_header

pytestmark = pytest.mark.timeout(900)


HEADER = ["##contig=<ID=chr1,length=1000>", GENOTYPE_LINE]


def test_header_omits_withdrawn_name(directory):
    """Regression test for S7. Header lines that name a withdrawn sample remain in the output of
    `view`.

    docs/reference/withdrawal.md: "Header lines that name a withdrawn sample, such as ##SAMPLE,
    ##PEDIGREE or a command line, are hidden too."

    Cases:
    - other_batch: The line is in the header of another batch, as after `bcftools view -s` has split
      a joint call, or when a relative arrives in a later batch.
    - definition: The name is in the Description of a FILTER line of the sample's own batch.
    - delimiter: The name is in a SAMPLE line of its own batch, beside "/" or ".".

    In the control, only the sample's own batch names it, in ##SAMPLE=<ID=NAME,...>.
    """
    joint = write_vcf_with_header(
        directory / "joint.vcf",
        [
            *HEADER,
            '##SAMPLE=<ID=DONOR1,Sex=Male,Disease="Example disease">',
            "##PEDIGREE=<ID=DONOR3,Father=DONOR1,Mother=DONOR2>",
        ],
        ["DONOR1", "DONOR2", "DONOR3"],
        ["chr1 10 . A C . . . GT 0/1 0/0 0/1"],
    )
    own_lines = [
        "##FILTER=<ID=low_quality,Description=\"vc.getGenotype('DONOR4').getGQ() < 20\">",
        '##SAMPLE=<ID=NORMAL,File="/data/DONOR5.bam",Description="Blood of DONOR5.">',
    ]
    if IS_CONTROL:
        own_lines = ["##SAMPLE=<ID=DONOR4,Sex=Male>", "##SAMPLE=<ID=DONOR5,Sex=Male>"]
    third = write_vcf_with_header(
        directory / "third.vcf",
        [*HEADER, *own_lines],
        ["DONOR4", "DONOR5", "DONOR6"],
        ["chr1 10 . A C . . . GT 0/1 0/0 0/1"],
    )
    sample_lists = ["DONOR1,DONOR2,DONOR3"] if IS_CONTROL else ["DONOR1,DONOR2", "DONOR3"]
    cases = {"other_batch": "DONOR1", "definition": "DONOR4", "delimiter": "DONOR5"}
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        for index, samples in enumerate(sample_lists):
            path = directory / f"split-{index}.bcf"
            run_program("bcftools", "view", "--no-version", "-s", samples, "-Ob", "-o", path, joint)
            cluster.ingest_batch(f"split-{index}", path)
        cluster.ingest_batch("third", third)
        cluster.run_command("withdraw", "--yes", "--keep-info", "none", *cases.values())
        cluster.wait_for_chunks(60)
        header = cluster.run_command("view", "-h").stdout.splitlines()
    require_condition(header[-1].endswith("DONOR2\tDONOR3\tDONOR6"), f"unexpected {header[-1]=}")
    violations = [
        f"case={case}: after the erasure of {name}, `view -h` has {line}"
        for case, name in cases.items()
        for line in header
        if name in line
    ]
    assert not violations


QUOTED_HEADER_LINES = [
    '##inputs={"sample": "4711"}',
    "##arguments=Namespace(threads=2, sample='4711')",
    "##note=contaminated (sample:4711)",
    "##input=4711(1).bam",
]
NESTED_HEADER_LINES = [
    '##inputs={"samples": ["4711"]}',
    r'##escaped="{\"sample\": \"4711\"}"',
    "##note=sample 4711: contaminated",
]


@pytest.mark.parametrize("variant", ["default", "nested"], indirect=True)
def test_quoted_attribute_loses_numeric_name(directory, cluster, variant):
    """Regression test for S54 and S57. A short numeric name remains after a quoted or parenthesized
    attribute for an individual.

    Another batch's header names the withdrawn sample 4711 in JSON, in a Python repr and in
    parentheses. The control has `sample="4711"`. In the variant "nested" it is in a JSON list, in
    escaped JSON, and before a colon.
    """
    lines = NESTED_HEADER_LINES if "nested" in variant else QUOTED_HEADER_LINES
    lines = ['##arguments=threads=2, sample="4711"'] if IS_CONTROL else lines
    other_path = write_vcf(directory / "other.vcf", ["5000"], ["chr1 5 . A C . . . GT 0/1"], lines)
    own_path = write_vcf(directory / "own.vcf", ["4711", "4712"], ["chr1 5 . A C . . . GT 0/1 0/0"])
    cluster.ingest_batch("own", own_path)
    cluster.ingest_batch("other", other_path)
    cluster.run_command("withdraw", "--yes", "4711")
    header_lines = cluster.run_command("view", "-h").stdout.splitlines()
    naming_lines = [line for line in header_lines if "4711" in line]
    assert not naming_lines, f"{naming_lines=}"


def test_read_group_loses_numeric_name(directory):
    """Regression test for S52. A short numeric name is hidden where it follows an attribute for an
    individual.

    Another batch's header has the read group attribute `SM:4711`, which remains after the
    withdrawal of the sample 4711. In the control it is written `SM=4711`.
    """
    separator = "=" if IS_CONTROL else ":"
    other_path = write_small_vcf(directory / "other.vcf", ["5000"])
    added_lines = (
        f"##readGroup=@RG ID:lane1 SM{separator}4711 PL:ILLUMINA\n"
        f"##note=contaminated by sample{separator}4711\n"
    )
    if separator == ":":
        added_lines += "##command=bwa mem -R @RG\\tSM:4711\\tPL:ILLUMINA\n##trio=father: 4711\n"
    other_path.write_text(other_path.read_text().replace("#CHROM", f"{added_lines}#CHROM"))
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("own", write_small_vcf(directory / "own.vcf", ["4711", "4712"]))
        cluster.ingest_batch("other", other_path)
        cluster.run_command("withdraw", "--yes", "4711")
        header_lines = cluster.run_command("view", "-h").stdout.splitlines()
    naming_lines = [line for line in header_lines if "4711" in line]
    assert not naming_lines, f"{naming_lines=}"


PEDIGREE_LINE = "##PEDIGREE=<ID=NA3,Father=NA1>"


def test_reused_name_keeps_later_pedigree(directory):
    """Regression test for S7. A later batch's ##PEDIGREE line is hidden although it names only
    remaining samples.

    The father was withdrawn and ingested again with --allow-reused-names, as after resequencing.
    His name counts as remaining only in his own batch. The control withdraws another sample.
    """
    withdrawn_name = "NA0" if IS_CONTROL else "NA1"
    with Cluster(directory / "cluster") as cluster:
        ingest_with_header_lines(cluster, "week1", [withdrawn_name, "NA2"], [])
        cluster.run_command("withdraw", "--yes", withdrawn_name)
        ingest_with_header_lines(cluster, "week2", ["NA1"], [], "--allow-reused-names")
        ingest_with_header_lines(cluster, "week3", ["NA3"], [PEDIGREE_LINE])
        is_hidden = PEDIGREE_LINE not in cluster.run_command("view", "-h", "-s", "NA1,NA3").stdout
    assert not is_hidden, f"{PEDIGREE_LINE} {is_hidden=}"


def test_unrelated_lines_remain(directory):
    """Regression test for S7. A withdrawal hides header lines of other batches that name nobody
    withdrawn.

    The withdrawn sample is outside the freeze, and its name is a part of a remaining sample's name.
    The control withdraws samples with other names.
    """
    header_lines = [
        "##fileDate=2026-03-14",
        '##FILTER=<ID=HighDP,Description="Depth above 1000">',
        "##SAMPLE=<ID=P7,BirthYear=1987>",
        "##SAMPLE=<ID=FAM1_2,File=FAM1_2.bam>",
        '##PEDIGREE=<Child="FAM1_2",Mother="P7">',
    ]
    names = ["S2026", "FAM2"] if IS_CONTROL else ["FAM1"]
    with Cluster(directory / "cluster") as cluster:
        ingest_with_header_lines(cluster, "week1", ["P7", "FAM1_2"], header_lines)
        cluster.run_command("freeze", "create", "v1")
        ingest_with_header_lines(cluster, "week2", [*names, "other"], [])
        cluster.run_command("withdraw", "--yes", *names)
        lines = cluster.run_command("view", "-h", "--freeze=v1").stdout.splitlines()
    hidden_lines = [line for line in header_lines if line not in lines]
    assert not hidden_lines, f"{hidden_lines=}"


def test_source_attribute_loses_name(directory, cluster):
    """Regression test for S7. A definition's Source attribute still names a withdrawn sample.

    In the control the name is in the Description.
    """
    attributes = 'Description="DONOR1.bam"' if IS_CONTROL else 'Description="",Source="DONOR1.bam"'
    header_lines = [f"##FORMAT=<ID=DP,Number=1,Type=Integer,{attributes}>"]
    records = ["chr1 100 . A G . . . GT:DP 0/1:9 0/0:8"]
    path = write_chr1_vcf(directory / "a.vcf", ["DONOR1", "OTHER"], records, header_lines)
    cluster.ingest_batch("a", path)
    assert "DONOR1.bam" in cluster.run_command("view", "-h").stdout
    cluster.run_command("withdraw", "--yes", "DONOR1")
    has_name = "DONOR1" in cluster.run_command("view", "-h").stdout
    assert not has_name, f"after the withdrawal, the header {has_name=}"


def test_filter_with_comparisons_loses_name(directory, cluster):
    """Regression test for S34. A FILTER with "<" in its ID and ">" in its Description keeps a
    withdrawn sample's name.

    The two characters are taken for a pair of brackets, so the ID includes the Description. The
    Description of the control has no ">".
    """
    condition = "DP of 10" if IS_CONTROL else "DP >= 10"
    header_lines = [f'##FILTER=<ID=DP<10,Description="Proband alice lacks {condition}">']
    records = ["chr1 100 . A C . DP<10 . GT 0/1 0/1"]
    path = write_vcf(directory / "a.vcf", ["alice", "bob"], records, header_lines)
    cluster.ingest_batch("a", path)
    cluster.run_command("withdraw", "--yes", "alice")
    lines = cluster.run_command("view", "-h").stdout.splitlines()
    filter_lines = [line for line in lines if line.startswith("##FILTER=<ID=DP")]
    assert len(filter_lines) == 1 and "alice" not in filter_lines[0], f"{filter_lines=}"


IRREGULAR_LINES = [
    '##FILTER=<ID=X<10,Description= "alice lacks DP >= 10">',
    "##FILTER=<ID=Y<10,Description=alice lacks DP >= 10>",
    '##FILTER=<ID=Z,Description="",alice=1>',
    '##FORMAT=<ID=XA,Number=alice,Type=alice,Description="">',
    "##ALT=<ID=DEL,length=alice>",
    "##ALT=alice",
    "##SAMPLE=<ID=age<10,File=/data/alice.bam,Depth=>30>",
]
REGULAR_LINES = ['##FILTER=<ID=X<10,Description="alice lacks DP >= 10">']


def test_irregular_definitions_lose_name(directory, cluster):
    """Regression test for S37. Header lines with irregular spaces, brackets or attributes keep a
    withdrawn name.

    The lines of the control are regular.
    """
    records = ["chr1 100 . A C . X<10 . GT:XA 0/1:a 0/1:b"]
    header_lines = REGULAR_LINES if IS_CONTROL else IRREGULAR_LINES
    path = write_vcf(directory / "a.vcf", ["alice", "bob"], records, header_lines)
    cluster.ingest_batch("a", path)
    cluster.run_command("withdraw", "--yes", "alice")
    *lines, row = cluster.run_command("view", "-f", "X<10").stdout.splitlines()
    named_lines = [line for line in lines if "alice" in line]
    is_row_intact = row.endswith("X<10\t.\tGT:XA\t0/1:b")
    assert not named_lines and is_row_intact, f"{named_lines=} {row=}"


def test_quote_in_brackets_loses_name(directory, cluster):
    """Regression test for S37. A definition keeps a withdrawn name that precedes a quoted value
    inside angle brackets.

    The name is parsed as part of an attribute's name. The control leaves the quotes out.
    """
    source = "<a,alice,version=1>" if IS_CONTROL else '<a,alice,version="1">'
    header_lines = [f'##FORMAT=<ID=XA,Number=1,Type=Integer,Description="",Source={source}>']
    records = ["chr1 100 . A C . . . GT:XA 0/1:1 0/1:2"]
    path = write_vcf(directory / "a.vcf", ["alice", "bob"], records, header_lines)
    cluster.ingest_batch("a", path)
    cluster.run_command("withdraw", "--yes", "alice")
    cluster.run_command("wait")
    lines = cluster.run_command("view", "-h").stdout.splitlines()
    named_lines = [line for line in lines if "alice" in line]
    assert not named_lines, f"{named_lines=}"


def test_redacted_definition_keeps_number(directory, cluster):
    """Regression test for S31. An unquoted <a,b> in a definition hides the next attribute, and a
    name, from redaction.

    The control quotes the values.
    """
    quote = '"' if IS_CONTROL else ""
    keys = [
        f'##FORMAT=<ID={name},Source={quote}{source}{quote},Number=R,Type=Integer,Description="">'
        for name, source in (("XA", "<alice,b>"), ("XB", "<a,alice>"))
    ]
    records = ["chr1 100 . A C,G . . . GT:XA:XB 0/1:1,2,3:1,2,3 1/2:4,5,6:7,8,9"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["alice", "kept"], records, keys))
    cluster.run_command("withdraw", "--yes", "alice")
    text = cluster.run_command("view", "--split-alleles", check=False).stdout
    lines = [line for line in text.splitlines() if "XA" in line or "XB" in line]
    is_correct = "alice" not in text and text.count("Number=R") == 2 and ":4,6:7,9" in text
    assert is_correct, f"{lines=}"
