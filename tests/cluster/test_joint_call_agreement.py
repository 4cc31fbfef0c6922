"""Real samples in separate batches have the calls of their joint call, in every kind of query.

Each cell of `view --split-alleles` is compared with the joint call's. `count`, `calls`, and plink2
on the PGEN must then give the AC and AN of those cells.
"""

import collections
import csv
import itertools
import shutil
from typing import NamedTuple

import pytest

from harness import SHARED_INPUT_DIRECTORY, run_program
from harness.split_cohort import trim_allele

PUBLIC_DIRECTORY = SHARED_INPUT_DIRECTORY / "public" / "real"
GVCF_DIRECTORY = SHARED_INPUT_DIRECTORY / "gvcf"
# The AC and AN of a cell.
NO_CALL = (0, 0)
REFERENCE = (0, 2)

pytestmark = pytest.mark.skipif(not GVCF_DIRECTORY.exists(), reason=f"{GVCF_DIRECTORY} is absent")


class Allele(NamedTuple):
    position: int
    reference: str
    alternate: str
    end: int


class Difference(NamedTuple):
    allele: Allele
    sample: str
    # AC and AN of the cell.
    joint_counts: tuple[int, int]
    actual_counts: tuple[int, int]


def count_calls(text):
    return text.count("1"), text.count("0") + text.count("1")


def read_split_rows(path, samples):
    """Maps each allele of a biallelic file to the unphased GT cells of `samples`."""
    query = ["-s", ",".join(samples), "-f", "%POS %END %REF %ALT[ %GT]\n"]
    rows = {}
    for line in run_program("bcftools", "query", *query, path).stdout.splitlines():
        position, end, reference, alternate, calls = line.split(" ", 4)
        if alternate in (".", "<*>", "<NON_REF>"):
            continue
        if alternate.isalpha():
            position, reference, alternate = trim_allele(int(position), reference, alternate)
            end = position + len(reference) - 1
        allele = Allele(int(position), reference, alternate, int(end))
        assert allele not in rows
        rows[allele] = calls.replace("|", "/")
    return rows


class JointCall:
    def __init__(self, source_path, directory):
        self.path = directory / "joint.bcf"
        # bcftools takes the contigs that the header lacks from the index.
        indexed_path = directory / "joint.vcf.gz"
        shutil.copyfile(source_path, indexed_path)
        run_program("bcftools", "index", indexed_path)
        run_program("bcftools", "view", "-Ob0", "-o", self.path, indexed_path)
        self.samples = run_program("bcftools", "query", "-l", self.path).stdout.split()
        split_path = directory / "joint-split.bcf"
        run_program("bcftools", "norm", "--force", "-m-", "-Ob0", "-o", split_path, self.path)
        self.rows = read_split_rows(split_path, self.samples)

    def get_counts(self, allele, sample):
        return count_calls(self.rows[allele].split()[self.samples.index(sample)])

    def list_overlapping_alleles(self, allele):
        return [
            other
            for other in self.rows
            if other != allele and other.position <= allele.end and allele.position <= other.end
        ]


def ingest_file(batches, path, *options):
    name = f"{batches.directory.name}-{len(batches.names)}"
    batches.cluster.ingest_batch(name, "--allow-reused-names", *options, path)
    batches.names.append(name)


def count_pgen_calls(calls, samples, male_sample):
    """PGEN has no half call, and a haploid one only for a male on chrX."""
    if "." not in calls and calls.count("/") == len(samples):
        return count_calls(calls)
    return count_calls(
        "".join(
            call if "/" in call or sample == male_sample else 2 * call
            for sample, call in zip(samples, calls.split(), strict=True)
            if "." not in call
        )
    )


def read_store_rows(batches, samples, male_sample):
    """Returns the split rows, after comparing the other queries with them."""
    batches.cluster.wait_for_chunks()
    prefix = batches.directory / "store"
    view = ["view", "--split-alleles", "--fields=GT", "--batch", ",".join(batches.names)]
    batches.cluster.run_command(*view, "-Ob0", "-o", f"{prefix}.bcf")
    rows = read_split_rows(f"{prefix}.bcf", samples)
    expected = [(*allele[:3], *count_calls(calls)) for allele, calls in rows.items()]

    for layout in ("--layout=position", "--layout=sample"):
        counts, _ = batches.run_query("count", layout)
        assert [(int(row[1]), *row[2:4], int(row[4]), int(row[5])) for row in counts] == expected

    copy_counts = collections.Counter()
    for row in batches.run_query("calls", "--fields=GT")[0]:
        copy_counts[int(row[1]), *row[2:4]] += row[5].count("1")
    assert copy_counts == {row[:3]: row[3] for row in expected if row[3] > 0}

    batches.cluster.run_command(*view, "--half-call=missing", "-o", f"{prefix}.pgen")
    options = ["--freq", "counts", "cols=+pos", "--memory", 1024, "--threads", 1]
    run_program("plink2", "--pfile", prefix, *options, "--out", prefix)
    with prefix.with_suffix(".acount").open() as file:
        assert [
            (int(row["POS"]), row["REF"], row["ALT"], float(row["ALT_CTS"]), int(row["OBS_CT"]))
            for row in csv.DictReader(file, delimiter="\t")
        ] == [
            (*allele[:3], *count_pgen_calls(calls, samples, male_sample))
            for allele, calls in rows.items()
        ]
    return rows


def list_differences(batches, joint, male_sample=None):
    rows = read_store_rows(batches, joint.samples, male_sample)
    differences = []
    for allele in sorted(rows.keys() | joint.rows.keys()):
        if rows.get(allele) == joint.rows.get(allele):
            continue
        is_in_both = allele in rows and allele in joint.rows
        cells = [side.get(allele, ". " * len(joint.samples)).split() for side in (joint.rows, rows)]
        for sample, joint_cell, actual_cell in zip(joint.samples, *cells, strict=True):
            joint_counts, actual_counts = count_calls(joint_cell), count_calls(actual_cell)
            # An allele without a carrier needs no row.
            if joint_counts != actual_counts and (is_in_both or "1" in joint_cell + actual_cell):
                differences.append(Difference(allele, sample, joint_counts, actual_counts))
    return differences


def carries_overlapping_allele(joint, difference):
    """The joint call has 0/0 for a carrier of an overlapping allele other than a SNP.

    Its batch has no call at the row, and that haplotype is not reference, so it is missing.
    """
    return (
        difference.joint_counts[0] == 0
        and difference.actual_counts == NO_CALL
        and any(
            joint.get_counts(other, difference.sample)[0] > 0
            for other in joint.list_overlapping_alleles(difference.allele)
            if other.alternate == "<CN0>"
            or (other.alternate.isalpha() and len(other.reference + other.alternate) > 2)
        )
    )


def assert_differences(joint, differences, overlapping_count, expected):
    """`expected` counts the other cells by POS, the joint call's AC and AN, and the store's."""
    others = [item for item in differences if not carries_overlapping_allele(joint, item)]
    assert collections.Counter((item.allele.position, *item[2:]) for item in others) == expected
    assert len(differences) - len(others) == overlapping_count


def list_unread_calls(path):
    """Returns the POS and the sample of each call with DP=0 in a record with ALT=."""
    query = ["--allow-undef-tags", "-f", "[%POS %ALT %DP %SAMPLE\n]"]
    rows = map(str.split, run_program("bcftools", "query", *query, path).stdout.splitlines())
    return {(int(row[0]), row[3]) for row in rows if row[1:3] == [".", "0"]}


UNREAD_CELL_COUNTS = {"hail_joint_100s_chr22": 27}
# A sample has no call at 10440, the last base of two deletions that its batch lacks.
DELETIONS_OVER_A_NO_CALL = {(10409, REFERENCE, NO_CALL): 1, (10421, REFERENCE, NO_CALL): 1}
# A sample has 17081341 A>AT and 17084762 T>A, which equal T>TA if only T lies between them. The
# file is thinned, and has no record there.
INSERTION_WITH_A_SNP = {(17084762, REFERENCE, NO_CALL): 1}


@pytest.mark.parametrize(
    ("name", "overlapping_count", "expected"),
    [
        # Nearly all are carriers of <CN0>, inside its 12,820 bases.
        ("vcflib_1kg_phase3_2504s_chr22", 1442, {}),
        ("hail_joint_100s_chr22", 1, INSERTION_WITH_A_SNP),
        ("glow_joint_2535s_chr20", 2, {}),
        ("cyvcf2_joint_189s_chr1", 90, DELETIONS_OVER_A_NO_CALL),
        ("gwasurvivr_imputed_500s_chr14", 0, {}),
    ],
)
def test_joint_call_in_batches(batches, tmp_path, name, overlapping_count, expected):
    joint = JointCall(PUBLIC_DIRECTORY / f"{name}.vcf.gz", tmp_path)
    # The small batches lack common alleles too.
    bounds = [0, 1, 10, len(joint.samples) // 4, len(joint.samples) // 2, len(joint.samples)]
    unread_calls = set()
    for start, end in itertools.pairwise(bounds):
        subset_path, path = tmp_path / "subset.bcf", tmp_path / "batch.bcf"
        samples = ",".join(joint.samples[start:end])
        run_program("bcftools", "view", "-a", "-s", samples, "-Ob0", "-o", subset_path, joint.path)
        run_program("bcftools", "view", '-iGT="alt"||GT="mis"', "-Ob1", "-o", path, subset_path)
        ingest_file(batches, path, "--unlisted=reference")
        unread_calls |= list_unread_calls(path)
    differences = list_differences(batches, joint)
    assert [item for item in differences if not item.allele.alternate.isalpha()] == []
    # A 0/0 without reads gives no cell in a record that has no ALT allele in its batch.
    unread = [item for item in differences if (item.allele.position, item.sample) in unread_calls]
    assert all(item[2:] == (REFERENCE, NO_CALL) for item in unread)
    assert len(unread) == UNREAD_CELL_COUNTS.get(name, 0)
    others = [item for item in differences if item not in unread]
    assert_differences(joint, others, overlapping_count, expected)


# Hail takes the call at a deletion's POS. A block with DP=0 covers some of the deleted bases.
DELETIONS_WITHOUT_READS = {
    (10699782, REFERENCE, NO_CALL): 4,
    (10711299, REFERENCE, NO_CALL): 1,
    (10753038, REFERENCE, NO_CALL): 5,
    (11050540, REFERENCE, NO_CALL): 1,
}
# The gVCF has 0/0 in a deletion's record, whose REF covers the row. Hail uses only blocks.
EXOME_ROWS_INSIDE_RECORDS = {(10699868, NO_CALL, REFERENCE): 1, (10699884, NO_CALL, REFERENCE): 1}
GENOME_ROWS_INSIDE_RECORDS = {(18039623, NO_CALL, REFERENCE): 1}
# Hail drops HG00096's call of an insertion and <NON_REF>, in the five rows of its record. The
# store has no call either in the two that the gVCF does not list.
CALL_WITH_UNSPECIFIED_ALLELE = {(18141023, NO_CALL, (1, 2)): 1, (18141023, NO_CALL, REFERENCE): 2}


@pytest.mark.parametrize(
    ("name", "overlapping_count", "expected"),
    [
        ("gatk_exomes.hail_dense", 0, DELETIONS_WITHOUT_READS | EXOME_ROWS_INSIDE_RECORDS),
        ("gatk_genomes.hail_dense", 5, GENOME_ROWS_INSIDE_RECORDS | CALL_WITH_UNSPECIFIED_ALLELE),
        ("gatk_reblocked_chrx.hail_dense", 4, {}),
        ("deepvariant.hail_dense", 0, {}),
        ("deepvariant.glnexus", 0, {}),
    ],
)
def test_gvcfs_beside_their_joint_call(batches, tmp_path, name, overlapping_count, expected):
    joint = JointCall(GVCF_DIRECTORY / "joint" / f"{name}.vcf.gz", tmp_path)
    for path in sorted((GVCF_DIRECTORY / name.split(".")[0]).glob("*.g.vcf.gz")):
        ingest_file(batches, path)
    differences = list_differences(batches, joint, male_sample="NA12891")
    assert_differences(joint, differences, overlapping_count, expected)


def test_sparse_export_beside_the_dense_one(batches, tmp_path):
    prefix = GVCF_DIRECTORY / "joint" / "gatk_reblocked_chrx"
    joint = JointCall(f"{prefix}.hail_dense.vcf.gz", tmp_path)
    ingest_file(batches, f"{prefix}.hail_svcr.vcf.gz")
    differences = list_differences(batches, joint, male_sample="NA12891")
    assert_differences(joint, differences, 4, {})
