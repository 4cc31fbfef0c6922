"""Writes separately called batches of one seeded cohort as VCF files."""

import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

CONTIG_LENGTHS = {"chr1": 150_000, "chr2": 40_000, "chrY": 8_000}
FIELD_NAMES = ("GT", "AD", "DP", "GQ", "PL")
HEADER = """##fileformat=VCFv4.2
##FILTER=<ID=LowQual,Description="Low quality">
##INFO=<ID=AC,Number=A,Type=Integer,Description="Allele count">
##INFO=<ID=AN,Number=1,Type=Integer,Description="Allele number">
##INFO=<ID=AF,Number=A,Type=Float,Description="Allele frequency">
##INFO=<ID=DP,Number=1,Type=Integer,Description="Differs between batches">
##INFO=<ID=CSQ,Number=1,Type=String,Description="Equal in all batches">
##INFO=<ID=NOTE,Number=1,Type=String,Description="Some records repeat this key">
##INFO=<ID=DB,Number=0,Type=Flag,Description="Known site">
##INFO=<ID=END,Number=1,Type=Integer,Description="End of a block">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
##FORMAT=<ID=AD,Number=R,Type=Integer,Description="Allele depths">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Depth">
##FORMAT=<ID=GQ,Number=1,Type=Integer,Description="Genotype quality">
##FORMAT=<ID=PL,Number=G,Type=Integer,Description="Likelihoods">
"""


@dataclass(frozen=True)
class Site:
    position: int
    ref: str
    alts: tuple[str, ...]


class Genome:
    """The reference bases and the cohort's sites. Indels are left-aligned, and overlap SNPs."""

    def __init__(self, seed: int) -> None:
        generator = random.Random(f"genome {seed}")
        self.bases = {
            contig: "N" + "".join(generator.choices("ACGT", k=length))
            for contig, length in CONTIG_LENGTHS.items()
        }
        self.sites = {name: list(draw_sites(generator, text)) for name, text in self.bases.items()}


def draw_sites(generator: random.Random, bases: str) -> Iterator[Site]:
    position = 0
    while (position := position + generator.randint(1, 40)) < len(bases) - 100:
        anchor, kind = bases[position], generator.random()
        if kind < 0.9:
            yield Site(position, anchor, tuple(base for base in "ACGT" if base != anchor))
        ref = bases[position : position + generator.randint(2, 50)]
        if kind > 0.85 and ref[-1] != anchor:
            inserted_base = next(base for base in "ACGT" if base not in (anchor, ref[1]))
            yield Site(position, ref, (anchor, anchor + inserted_base + ref[1:]))


class BatchWriter:
    def __init__(self, genome: Genome, input_id: str, generator: random.Random) -> None:
        self.genome, self.generator = genome, generator
        sample_count = generator.choice([3, 8, 17, 33, 70, 140] * 2 + [530])
        self.sample_names = [
            f"{input_id}_{generator.getrandbits(40):010x}" for _ in range(sample_count)
        ]
        self.is_male = [generator.random() < 0.5 for _ in range(sample_count)]
        shares = [share for share in (0.03, 0.1, 0.25, 0.8) if share * sample_count < 60]
        self.site_share = generator.choice(shares)
        self.has_blocks = generator.random() < 0.3
        self.block_alt = generator.choice(["<NON_REF>", "<*>"])
        self.field_names = generator.choice([FIELD_NAMES, FIELD_NAMES, ("GT", "DP", "GQ"), ("GT",)])
        self.separator = generator.choice("//|")
        self.contigs = ["chr1", *(name for name in ("chr2", "chrY") if generator.random() < 0.8)]
        # A withdrawal of the first sample then changes the batch's phase, or its FORMAT keys.
        self.has_unphased_first_sample = self.sample_names[0][-1] < "8"
        self.has_private_fields = self.sample_names[0][-2] < "6"

    def write_files(self, directory: Path, file_count: int) -> list[Path]:
        """Writes files with disjoint regions, which share the records about equally."""
        lines = [line for contig in self.contigs for line in self.format_contig(contig)]
        contig_lines = (f"##contig=<ID={n},length={size}>\n" for n, size in CONTIG_LENGTHS.items())
        columns = ["#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT", *self.sample_names]
        header = HEADER + "".join(contig_lines) + "\t".join(columns) + "\n"
        directory.mkdir(parents=True)
        paths, start = [], 0
        for index in range(1, file_count + 1):
            end = len(lines) * index // file_count
            while end < len(lines) and lines[end].split()[:2] == lines[end - 1].split()[:2]:
                end += 1
            paths.append(directory / f"{index}.vcf")
            paths[-1].write_text(header + "".join(lines[start:end]))
            start = end
        return paths

    def format_contig(self, contig: str) -> Iterator[str]:
        ploidies = [int(is_male) if contig == "chrY" else 2 for is_male in self.is_male]
        covered_end = 0
        for site in self.genome.sites[contig]:
            if self.generator.random() > self.site_share:
                continue
            while self.has_blocks and covered_end + 1 < site.position:
                start = covered_end + 1
                covered_end = min(site.position - 1, start + self.generator.randint(0, 1200))
                if self.generator.random() < 0.9:
                    yield self.format_block(contig, start, covered_end, ploidies)
            covered_end = max(covered_end, site.position + len(site.ref) - 1)
            yield self.format_variant(contig, site, ploidies)

    def format_block(self, contig: str, start: int, end: int, ploidies: Sequence[int]) -> str:
        cells = [
            self.format_cell(self.draw_call(ploidy, 0, 0), 1, ("GT", "DP", "GQ"))
            for ploidy in ploidies
        ]
        site = [contig, str(start), ".", self.genome.bases[contig][start], self.block_alt]
        return "\t".join([*site, ".", ".", f"END={end}", "GT:DP:GQ", *cells]) + "\n"

    def format_variant(self, contig: str, site: Site, ploidies: Sequence[int]) -> str:
        generator = self.generator
        alts = generator.sample(site.alts, 2) if generator.random() < 0.15 else [site.alts[0]]
        frequency = generator.choice([0.005, 0.02, 0.02, 0.1, 0.5])
        calls = [self.draw_call(ploidy, len(alts), frequency) for ploidy in ploidies]
        alleles = [allele for call in calls for allele in call if allele != "."]
        counts = [alleles.count(str(index + 1)) for index in range(len(alts))]
        info = [f"AC={','.join(map(str, counts))}", f"AN={len(alleles)}"]
        if alleles:
            info.append("AF=" + ",".join(f"{count / len(alleles):g}" for count in counts))
        if site.position % 7 == 0:
            info.append("NOTE=first")
        info += [f"DP={generator.randint(1, 3)}", f"CSQ=gene{site.position // 500}"]
        if site.position % 14 == 0:
            info.append("NOTE=second")
        if site.position % 3 == 0:
            info.append("DB")
        columns = [
            *(contig, str(site.position), generator.choice([".", f"rs{site.position}"])),
            *(site.ref, ",".join(alts), str(generator.randint(1, 999))),
            *(generator.choice(["PASS"] * 8 + [".", "LowQual"]), ";".join(info)),
            ":".join(self.field_names),
        ]
        cells = [self.format_cell(call, len(alts) + 1, self.field_names) for call in calls]
        if self.has_unphased_first_sample:
            cells[0] = cells[0].replace("|", "/")
        if self.has_private_fields and site.position % 23 == 0:
            cells[1:] = [cell.split(":")[0] + ":." * cell.count(":") for cell in cells[1:]]
        return "\t".join(columns + cells) + "\n"

    def draw_call(self, ploidy: int, alt_count: int, frequency: float) -> list[str]:
        """`ploidy` is 0 for a female on chrY."""
        draw = self.generator.random
        if ploidy == 0 or draw() < 0.03:
            return ["."] * max(ploidy, 1)
        call = [
            str(1 + int(draw() * alt_count)) if draw() < frequency else "0" for _ in range(ploidy)
        ]
        return [".", call[1]] if alt_count and ploidy == 2 and draw() < 0.005 else call

    def format_cell(self, call: list[str], allele_count: int, names: Sequence[str]) -> str:
        draw = self.generator.getrandbits
        values = [("/" if "." in call else self.separator).join(call)]
        value_counts = {"AD": allele_count, "PL": allele_count}
        if len(call) == 2:
            value_counts["PL"] = allele_count * (allele_count + 1) // 2
        for name in names[1:]:
            numbers = [
                str(draw(9 if name == "PL" else 6)) for _ in range(value_counts.get(name, 1))
            ]
            values.append(",".join(numbers) if draw(6) else ".")
        return ":".join(values)
