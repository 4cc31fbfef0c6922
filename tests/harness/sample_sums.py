"""The answers of bcftools and plink2 to `count --per-sample` and `score`."""

import collections
import itertools
import math
import random
import re
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from harness.cluster import Cluster
from harness.commands import run_program
from harness.split_cohort import trim_allele

# By sample and column.
SampleTable = dict[str, dict[str, float]]


def parse_sample_table(text: str) -> SampleTable:
    """A missing value is 0."""
    header, *rows = (line.split("\t") for line in text.splitlines() if not line.startswith("##"))
    return {
        row[0]: {
            name: 0 if value == "." else float(value)
            for name, value in zip(header[1:], row[1:], strict=True)
        }
        for row in rows
    }


def read_sample_stats(header: Sequence[str], records: Sequence[list[str]]) -> list[list[str]]:
    """Returns the PSC lines of `bcftools stats`."""
    text = "".join(f"{line}\n" for line in [*header, *map("\t".join, records)])
    lines = run_program("bcftools", "stats", "-s", "-", input=text).stdout.splitlines()
    return [line.split("\t") for line in lines if line.startswith("PSC\t")]


def count_with_bcftools(vcf_text: str) -> SampleTable:
    """Returns the columns of `count --per-sample` for biallelic records."""
    header = [line for line in vcf_text.splitlines() if line.startswith("#")]
    records = [line.split("\t") for line in vcf_text.splitlines() if not line.startswith("#")]
    for record in records:
        # bcftools takes a transition from the first bases, even if they are equal.
        record[3:5] = trim_allele(0, record[3], record[4])[1:]
    # nHets and nNonRefHom count only SNPs.
    snps = [[*record[:3], "A", "G", *record[5:]] for record in records]
    return {
        line[2]: {
            "N_CALLED": len(records) - int(line[13]),
            "N_MISSING": int(line[13]),
            "N_HET": int(snp_line[5]),
            "N_HOM": int(snp_line[4]),
            "N_HEMI": int(line[12]),
            "N_SINGLETON": int(line[10]),
            "N_TRANSITION": int(line[6]),
            "N_TRANSVERSION": int(line[7]),
            "N_INDEL": int(line[8]),
            "MEAN_DP": float(line[9]),
        }
        for line, snp_line in zip(
            read_sample_stats(header, records), read_sample_stats(header, snps), strict=True
        )
    }


def assert_sample_counts(actual: SampleTable, expected: SampleTable, has_depths: bool) -> None:
    """bcftools rounds the depth to one decimal."""
    assert list(actual) == list(expected)
    for sample, counts in actual.items():
        assert counts | {"MEAN_DP": 0} == expected[sample] | {"MEAN_DP": 0}, sample
        assert not has_depths or abs(counts["MEAN_DP"] - expected[sample]["MEAN_DP"]) < 0.056, (
            sample
        )


def write_joint_call(source_path: Path, path: Path, samples: Sequence[str] = ()) -> Path:
    """Writes the alleles that have a carrier among `samples`, by default all, as BCF."""
    # bcftools takes the contigs that the header lacks from the index.
    indexed_path = path.with_suffix(".vcf.gz")
    shutil.copyfile(source_path, indexed_path)
    run_program("bcftools", "index", indexed_path)
    selection = ["-s", ",".join(samples)] if samples else []
    trimmed = run_program("bcftools", "view", "-a", *selection, "-Ou", indexed_path, text=False)
    run_program("bcftools", "view", "-m2", "-Ob0", "-o", path, input=trimmed.stdout, text=False)
    return path


def split_joint_call(path: Path) -> str:
    """Returns biallelic VCF text."""
    selected = run_program("bcftools", "view", "-Ou", path, text=False).stdout
    result = run_program("bcftools", "norm", "--force", "-m-", input=selected, text=False)
    return str(result.stdout.decode())


def list_overlapping_positions(path: Path) -> list[str]:
    """Returns the POS of each record of one contig that overlaps another."""
    lines = run_program("bcftools", "query", "-f", "%POS %END\n", path).stdout.splitlines()
    spans = [tuple(map(int, line.split())) for line in lines]
    positions = set()
    for index, (start, end) in enumerate(spans):
        for other_start, _ in itertools.takewhile(lambda span: span[0] <= end, spans[index + 1 :]):  # noqa: B023
            positions |= {start, other_start}
    return [str(position) for position in sorted(positions)]


def ingest_joint_call(
    cluster: Cluster, path: Path, bounds: Sequence[int], prefix: str
) -> list[str]:
    """Ingests the samples between consecutive `bounds` as batches, and returns their names.

    A batch omits a record at which it is reference, unless that overlaps another record: there, the
    matrix has a missing call for a carrier of the other.
    """
    samples = run_program("bcftools", "query", "-l", path).stdout.split()
    kept_positions = set(list_overlapping_positions(path))
    names = []
    for start, end in itertools.pairwise(bounds):
        text = run_program("bcftools", "view", "-s", ",".join(samples[start:end]), path).stdout
        lines = []
        for line in text.splitlines():
            columns = line.split("\t")
            calls = {cell.partition(":")[0] for cell in columns[9:]}
            if line[0] == "#" or columns[1] in kept_positions or calls - {"0/0", "0|0"}:
                lines.append(line + "\n")
        names.append(f"{prefix}-{start}")
        batch_path = path.with_name(f"{names[-1]}.vcf")
        batch_path.write_text("".join(lines))
        options = ["--unlisted=reference", "--allow-reused-names", "--extent-size=1"]
        cluster.ingest_batch(names[-1], *options, "--samples-per-tile=100", batch_path)
    return names


class Weight(NamedTuple):
    contig: str
    position: int
    reference: str
    alternate: str
    effect_allele: str
    weight: float


def choose_weights(vcf_text: str, seed: int) -> list[Weight]:
    """Returns about half of the biallelic records in bases, with either effect allele."""
    generator = random.Random(seed)
    records = [line.split("\t", 5) for line in vcf_text.splitlines() if not line.startswith("#")]
    alleles = [(row[0], *trim_allele(int(row[1]), row[3], row[4])) for row in records]
    # An insertion and a deletion may have the same two alleles.
    counts = collections.Counter((*allele[:2], *sorted(allele[2:])) for allele in alleles)
    return [
        Weight(*allele, generator.choice(allele[2:]), round(generator.gauss(0, 0.1), 6))
        for allele, record in zip(alleles, records, strict=True)
        if allele[3].isalpha()
        # plink2 has no triploid call.
        and not re.search("/./", record[5])
        and counts[(*allele[:2], *sorted(allele[2:]))] == 1
        and generator.random() < 0.5
    ]


def write_catalog_weights(path: Path, weights: Sequence[Weight]) -> Path:
    """Writes a scoring file of the PGS Catalog."""
    lines = [
        "###PGS CATALOG SCORING FILE",
        "#format_version=2.0",
        f"#variants_number={len(weights)}",
        "chr_name\tchr_position\teffect_allele\tother_allele\teffect_weight",
    ]
    for contig, position, reference, alternate, effect_allele, weight in weights:
        other_allele = alternate if effect_allele == reference else reference
        cells = (contig.removeprefix("chr"), position, effect_allele, other_allele, weight)
        lines.append("\t".join(map(str, cells)))
    path.write_text("\n".join(lines) + "\n")
    return path


def run_plink2_score(vcf_path: Path, weights_path: Path, *options: object) -> SampleTable:
    prefix = vcf_path.with_suffix("")
    inputs = ["--vcf", vcf_path, "--vcf-half-call", "missing", "--memory", 1024, "--threads", 1]
    run_program("plink2", *inputs, *options, "--make-pgen", "--out", prefix)
    # No call is imputed, but plink2 refuses to estimate the frequencies of a few samples.
    score = ["--score", weights_path, "no-mean-imputation", "cols=nallele,scoresums", "--bad-freqs"]
    run_program("plink2", "--pfile", prefix, *inputs[4:], *score, "--out", prefix)
    text = prefix.with_suffix(".sscore").read_text()
    return parse_sample_table(text.replace("SCORE1_SUM", "SCORE_SUM"))


def score_with_plink2(
    vcf_text: str, weights: Sequence[Weight], directory: Path, *options: object
) -> SampleTable:
    """`vcf_text` has biallelic records."""
    lines = []
    for line in vcf_text.splitlines():
        columns = line.split("\t", 5)
        if not line.startswith("#"):
            position, reference, alternate = trim_allele(int(columns[1]), *columns[3:5])
            name = f"{columns[0]}:{position}:{reference}:{alternate}"
            columns[2:5] = name, reference, alternate
        lines.append("\t".join(columns) + "\n")
    (directory / "plink.vcf").write_text("".join(lines))
    (directory / "plink.weights").write_text(
        "".join("{}:{}:{}:{} {} {}\n".format(*weight) for weight in weights)
    )
    return run_plink2_score(directory / "plink.vcf", directory / "plink.weights", *options)


def assert_scores(actual: SampleTable, expected: SampleTable) -> None:
    """plink2 prints 6 digits."""
    assert list(actual) == list(expected)
    for sample, row in actual.items():
        assert row["ALLELE_CT"] == expected[sample]["ALLELE_CT"], sample
        score = expected[sample]["SCORE_SUM"]
        assert math.isclose(row["SCORE_SUM"], score, rel_tol=6e-6, abs_tol=1e-9), sample
