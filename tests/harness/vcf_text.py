"""Writes VCF files from literal header lines and records. Spaces separate a record's columns."""

from collections.abc import Iterable, Sequence
from pathlib import Path

COLUMN_NAMES = ["#CHROM", "POS", "ID", "REF", "ALT", "QUAL", "FILTER", "INFO", "FORMAT"]
GENOTYPE_LINE = '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">'


def define_key(kind: str, name: str, number: object, type_name: str) -> str:
    """Returns an INFO or FORMAT header line."""
    return f'##{kind}=<ID={name},Number={number},Type={type_name},Description="{name}">'


def format_contig(name: str, length: int | None = None) -> str:
    return f"##contig=<ID={name}>" if length is None else f"##contig=<ID={name},length={length}>"


def format_header(contigs: Iterable[str], samples: Sequence[str], lines: Sequence[str] = ()) -> str:
    header = ["##fileformat=VCFv4.2", '##FORMAT=<ID=GT,Number=1,Type=String,Description="GT">']
    header += [*lines, *(f"##contig=<ID={contig}>" for contig in contigs)]
    return "\n".join([*header, "\t".join([*COLUMN_NAMES, *samples])]) + "\n"


def format_record(contig, position, cells, reference="A", alternates="C", keys="GT") -> str:
    columns = [contig, str(position), ".", reference, alternates, ".", ".", ".", keys, *cells]
    return "\t".join(columns) + "\n"


def write_lines(path: Path, header: str, records: Iterable[str]) -> Path:
    with path.open("w") as file:
        file.write(header)
        file.writelines(records)
    return path


def format_column_line(sample_names):
    return "\t".join([*COLUMN_NAMES, *sample_names])


def format_vcf(header_lines, samples, records, version="4.2", contig_lines=()):
    """The definition of GT follows `contig_lines`, and precedes `header_lines`."""
    lines = [f"##fileformat=VCFv{version}", *contig_lines, GENOTYPE_LINE, *header_lines]
    lines.append(format_column_line(samples))
    return "\n".join(lines + [record.replace(" ", "\t") for record in records]) + "\n"


def write_vcf(
    path,
    sample_names,
    records,
    header_lines=(),
    contig_names=("chr1", "chr2"),
    contig_length=250_000_000,
    version="4.2",
):
    contig_lines = [format_contig(name, contig_length) for name in contig_names]
    header = format_vcf(header_lines, sample_names, [], version, contig_lines)
    return write_lines(path, header, (record.replace(" ", "\t") + "\n" for record in records))


def write_short_contig_vcf(path, sample_names, records, header_lines=(), contig="chr1"):
    return write_vcf(path, sample_names, records, header_lines, [contig], 1_000_000)


def write_chr1_vcf(path, sample_names, records, header_lines=(), version="4.2"):
    """The contig has its length in GRCh38."""
    return write_vcf(path, sample_names, records, header_lines, ["chr1"], 248_956_422, version)


def write_depth_vcf(
    path, sample_names, records, contig_lines=("##contig=<ID=chr1,length=250000000>",)
):
    header_lines = ['##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Depth">']
    path.write_text(format_vcf(header_lines, sample_names, records, contig_lines=contig_lines))
    return path


def write_vcf_with_header(path, header_lines, sample_names, records, version="4.2"):
    """Adds no definition to `header_lines`. Any white space separates the columns."""
    lines = [f"##fileformat=VCFv{version}", *header_lines, format_column_line(sample_names)]
    lines += ["\t".join(record.split()) for record in records]
    path.write_text("\n".join(lines) + "\n")
    return path
