"""Small VCF files with chosen sample names."""

import random
from collections.abc import Sequence
from pathlib import Path


def write_small_vcf(
    path: Path,
    samples: Sequence[str],
    *,
    site_count: int = 20,
    contig: str = "chr1",
    field: str = "DP",
    seed: int = 1,
) -> Path:
    """Writes GT and the Integer `field` at positions 100, 200, ..., and returns `path`."""
    generator = random.Random(f"{seed} {samples[0]}")
    lines = [
        "##fileformat=VCFv4.2",
        f"##contig=<ID={contig},length=1000000>",
        '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">',
        f'##FORMAT=<ID={field},Number=1,Type=Integer,Description="A value">',
        "\t".join(["#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT", *samples]),
    ]
    for position in range(100, 100 * site_count + 1, 100):
        calls = [f"0/{generator.randrange(2)}:{generator.randrange(60)}" for _ in samples]
        lines.append("\t".join([f"{contig}\t{position}\t.\tA\tG\t.\t.\t.\tGT:{field}", *calls]))
    path.write_text("\n".join(lines) + "\n")
    return path
