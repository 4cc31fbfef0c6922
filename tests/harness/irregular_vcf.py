"""Random batches that differ in every way that the merge of batches has to reconcile."""

import random
from pathlib import Path

from harness.commands import run_program

DEFINITIONS = [
    '##FILTER=<ID=q10,Description="Low, with \\"quotes\\"">',
    '##FILTER=<ID=s50,Description="Sparse">',
    '##INFO=<ID=AC,Number=A,Type=Integer,Description="Allele count">',
    '##INFO=<ID=AN,Number=1,Type=Integer,Description="Allele number">',
    '##INFO=<ID=AF,Number=A,Type=Float,Description="Allele frequency">',
    '##INFO=<ID=DP,Number=1,Type=Integer,Description="Depth">',
    '##INFO=<ID=DB,Number=0,Type=Flag,Description="Known">',
    '##INFO=<ID=GENE,Number=.,Type=String,Description="Genes">',
    '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">',
    '##FORMAT=<ID=AD,Number=R,Type=Integer,Description="Allele depths">',
    '##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Depth">',
    '##FORMAT=<ID=PL,Number=G,Type=Integer,Description="Likelihoods">',
    '##FORMAT=<ID=DS,Number=A,Type=Float,Description="Dosage">',
    '##FORMAT=<ID=FT,Number=1,Type=String,Description="Filter">',
]
CONTIGS = ["chr2", "chr1", "HLA-A*01:01"]
SNP_ALLELES = ("A", ["C", "G", "T"])
INDEL_ALLELES = [("A", ["AT", "ATT"]), ("ACG", ["A", "ACGCG"]), ("AC", ["A", "ACC"])]


def make_cell(generator: random.Random, keys: list[str], allele_count: int, limit: int) -> str:
    ploidy = generator.choice([1, 2, 2, 2])
    genotype_count = allele_count if ploidy == 1 else allele_count * (allele_count + 1) // 2

    def make_integers(count: int) -> str:
        return ",".join(str(generator.randrange(limit)) for _ in range(count))

    calls = generator.choices([".", "0", "0", "0", *map(str, range(allele_count))], k=ploidy)
    values = {
        "GT": generator.choice("/|").join(calls),
        "AD": make_integers(allele_count),
        "DP": make_integers(1),
        "PL": make_integers(genotype_count),
        "DS": ",".join(f"{generator.expovariate(1) ** 8:g}" for _ in range(allele_count - 1)),
        "FT": generator.choice(["PASS", "low", "strand_bias"]),
    }
    return ":".join(values[key] if key == "GT" or generator.random() < 0.9 else "." for key in keys)


def make_record(
    generator: random.Random, position: int, alleles: tuple[str, list[str]], sample_count: int
) -> list[str]:
    """Returns the columns from POS on."""
    reference, choices = alleles
    alternates = generator.sample(choices, generator.choice([1, 1, 1, 2]))
    counts = ",".join("1" for _ in alternates)
    info = [f"AC={counts}", f"AF={counts}", "AN=9", f"DP={generator.randrange(500)}"]
    info += generator.choice([[], ["DB"], ["DB", "GENE=X,Y"], ["GENE=X,Y"], ["GENE=Z"]])
    keys = ["GT", *generator.sample(["AD", "DP", "PL", "DS", "FT"], generator.randrange(6))]
    limit = generator.choice([100, 1000, 100000])
    return [
        str(position),
        generator.choice([".", f"rs{position}", f"rs{position};other"]),
        reference,
        ",".join(alternates),
        generator.choice([".", "7", "1234.5678"]),
        generator.choice([".", "PASS", "PASS", "q10", "s50;q10"]),
        ";".join(info),
        ":".join(keys),
        *(make_cell(generator, keys, len(alternates) + 1, limit) for _ in range(sample_count)),
    ]


def write_irregular_batch(path: Path, sample_names: list[str], seed: int) -> Path:
    """Writes and indexes the compressed VCF `path`. A position has at most a SNP and an indel."""
    generator = random.Random(seed)
    lines = ["##fileformat=VCFv4.2", *generator.sample(DEFINITIONS, len(DEFINITIONS))]
    lines += [f"##contig=<ID={name},length=5000>" for name in CONTIGS]
    lines.append(
        "\t".join(["#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT", *sample_names])
    )
    for contig in CONTIGS:
        for position in range(10, 1500, 10):
            for alleles, chance in ((SNP_ALLELES, 0.7), (generator.choice(INDEL_ALLELES), 0.3)):
                if generator.random() < chance:
                    record = make_record(generator, position, alleles, len(sample_names))
                    lines.append("\t".join([contig, *record]))
    run_program("bcftools", "view", "-Oz", "-o", path, input="\n".join(lines) + "\n")
    run_program("bcftools", "index", path)
    return path
