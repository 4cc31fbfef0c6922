"""Set-up that the scripts of this directory share."""

import subprocess
from pathlib import Path


def write_records(path, sample_names, records, header_lines=()):
    """Writes a GRCh38 VCF. Each of `records` is a line whose columns are separated by spaces."""
    lengths = {"chr1": 248956422, "chrX": 156040895, "chrY": 57227415, "chrM": 16569}
    lines = ["##fileformat=VCFv4.2"]
    lines += [f"##contig=<ID={name},length={length}>" for name, length in lengths.items()]
    lines += ['##INFO=<ID=END,Number=1,Type=Integer,Description="End">']
    lines += ['##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">']
    lines += [
        f'##FORMAT=<ID={key},Number=1,Type=Integer,Description="{key}">' for key in ("GQ", "DP")
    ]
    columns = ["#CHROM", "POS", "ID", "REF", "ALT", "QUAL", "FILTER", "INFO", "FORMAT"]
    lines += [*header_lines, "\t".join([*columns, *sample_names])]
    lines += ["\t".join(record.split()) for record in records]
    Path(path).write_text("\n".join(lines) + "\n")
    return path


def parse_rows(text):
    """Returns the cells of each line of `text` that does not start with #."""
    return [line.split("\t") for line in text.splitlines() if not line.startswith("#")]


def run_tool(*arguments):
    """Returns the standard output of another program, which must succeed."""
    return subprocess.run(
        list(map(str, arguments)), check=True, capture_output=True, text=True
    ).stdout


def compute_plink2_scores(vcf_path, weights_path):
    """Returns (ALLELE_CT, SCORE_SUM) of each sample."""
    prefix = Path(weights_path).with_suffix("")
    run_tool(
        "plink2",
        "--vcf",
        vcf_path,
        "--memory",
        1000,
        "--threads",
        1,
        "--out",
        prefix,
        "--score",
        weights_path,
        "no-mean-imputation",
        "cols=nallele,scoresums",
    )
    return parse_scores(prefix.with_suffix(".sscore").read_text())


def parse_scores(text):
    return [(int(row[-2]), float(row[-1])) for row in parse_rows(text)]
