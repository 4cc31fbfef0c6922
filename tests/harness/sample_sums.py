"""The answers of bcftools and plink2 to `count --per-sample` and `score`."""

import itertools
import shutil
from collections.abc import Sequence
from pathlib import Path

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


def split_joint_call(path: Path, *view_options: object) -> str:
    """Returns biallelic VCF text."""
    selected = run_program("bcftools", "view", *view_options, "-Ou", path, text=False).stdout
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
