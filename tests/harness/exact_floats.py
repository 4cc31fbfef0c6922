"""bcftools prints Floats with six digits. This restores the others from the same records as BCF."""

import functools
import gzip
import io
import struct
from collections.abc import Collection

FLOAT_TYPE = 5
VALUE_SIZES = {0: 0, 1: 1, 2: 2, 3: 4, FLOAT_TYPE: 4, 7: 1}


@functools.lru_cache(maxsize=1 << 16)
def restore_float(text: str, content: bytes) -> str:
    """Returns `text` if it reads as the Float `content`, and else the shortest text that does."""
    if text in (".", "", "nan", "-nan") or struct.pack("<f", float(text)) == content:
        return text
    (value,) = struct.unpack("<f", content)
    candidates = (f"{value:.{digit_count}e}" for digit_count in range(9))
    scientific = next(text for text in candidates if struct.pack("<f", float(text)) == content)
    digits, _, exponent = scientific.partition("e")
    decimal_count = max(0, len(digits.partition(".")[2]) - int(exponent))
    return min(f"{value:.{decimal_count}f}", scientific, key=len)


def restore_vector(text: str, content: bytes) -> str:
    values = enumerate(text.split(","))
    return ",".join(restore_float(value, content[4 * index :][:4]) for index, value in values)


def read_typed_values(stream: io.BytesIO, vector_count: int = 1) -> tuple[int, bytes]:
    value_count, value_type = divmod(stream.read(1)[0], 16)
    if value_count == 15:
        value_count = int.from_bytes(read_typed_values(stream)[1], "little")
    return value_type, stream.read(vector_count * value_count * VALUE_SIZES[value_type])


def restore_record(line: str, record: io.BytesIO) -> str:
    quality, info_count, allele_count, field_count = struct.unpack("<12x4sHH3xB", record.read(24))
    columns = line.split("\t")
    columns[5] = restore_float(columns[5], quality)
    # ID, the alleles and FILTER.
    for _ in range(allele_count + 2):
        read_typed_values(record)
    pairs = columns[7].split(";")
    for index in range(info_count):
        read_typed_values(record)
        value_type, content = read_typed_values(record)
        if value_type == FLOAT_TYPE and content:
            name, _, text = pairs[index].partition("=")
            pairs[index] = f"{name}={restore_vector(text, content)}"
    columns[7] = ";".join(pairs)
    sample_count = len(columns[9:])
    for index in range(field_count if sample_count else 0):
        read_typed_values(record)
        value_type, content = read_typed_values(record, sample_count)
        size = len(content) // sample_count
        for sample_index in range(sample_count if value_type == FLOAT_TYPE else 0):
            values = columns[9 + sample_index].split(":")
            offset = sample_index * size
            values[index] = restore_vector(values[index], content[offset : offset + size])
            columns[9 + sample_index] = ":".join(values)
    return "\t".join(columns)


def restore_floats(lines: Collection[str], bcf_content: bytes) -> list[str]:
    """`bcf_content` has the records of `lines`. bcftools 1.21 writes BGZF even with -Ou."""
    if bcf_content.startswith(b"\x1f\x8b"):
        bcf_content = gzip.decompress(bcf_content)
    stream = io.BytesIO(bcf_content)
    stream.read(struct.unpack("<5xI", stream.read(9))[0])

    def read_record() -> io.BytesIO:
        return io.BytesIO(stream.read(sum(struct.unpack("<II", stream.read(8)))))

    return [line if line.startswith("#") else restore_record(line, read_record()) for line in lines]
