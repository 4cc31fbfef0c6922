"""WDR4: a complete erasure leaves no FORMAT/LEN of a withdrawn sample in the stored spans.

Both samples of a batch with reference blocks are withdrawn by name. The control keeps the second,
whose blocks have one base. The spans are decoded as in docs/format/site-chunk.md.
"""

import io
import random
import struct
import sys
import tempfile
import traceback
from pathlib import Path

from harness import Cluster

HEADER_LINES = [
    "##fileformat=VCFv4.5",
    "##contig=<ID=chr1,length=10000000>",
    '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">',
    '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">',
    "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tfirst\tsecond",
]
BLOCK_COUNT = 200


def read_varint(stream):
    byte = stream.read(1)[0]
    return byte if byte < 128 else byte - 128 + (read_varint(stream) << 7)


def decode_zigzag(value):
    return (value >> 1) ^ -(value & 1)


def read_bits(stream, count, width):
    bits = int.from_bytes(stream.read((count * width + 7) // 8), "little")
    return [(bits >> (index * width)) & ((1 << width) - 1) for index in range(count)]


def read_level(stream, count):
    form, width = divmod(stream.read(1)[0], 64)
    values = read_bits(stream, count, width)
    assert form == 0, f"uniform values need no higher level: {form=}"
    return values


def read_packed(stream, count):
    encoded_base, transform = divmod(read_varint(stream), 4)
    base = decode_zigzag(encoded_base)
    values = []
    for residual in read_level(stream, count):
        origin = values[-1] if transform == 2 and values else base
        values.append(origin + (decode_zigzag(residual) if transform else residual))
    return values


def read_stored_spans(cluster):
    """Returns the reference lengths in the first page of each site chunk file."""
    spans = []
    for path in cluster.directory.glob("machines/*/chunks/*/*.chunk"):
        content = path.read_bytes()
        magic, version, index_size = struct.unpack_from("<4sII", content)
        if (magic, version) != (b"FDSC", 2):
            continue
        stream = io.BytesIO(content[index_size:])
        # The first position, and the low and high bits of the distances, precede the lengths.
        read_varint(stream)
        read_packed(stream, BLOCK_COUNT - 1)
        read_packed(stream, BLOCK_COUNT - 1)
        spans.append(read_packed(stream, BLOCK_COUNT))
    assert spans, "no file is a site chunk"
    return spans


def check_promise(directory):
    lengths = random.Random(1).sample(range(2, 1024), BLOCK_COUNT)
    records = [
        f"chr1\t{2000 * index + 1}\t.\tA\t<*>\t.\t.\t.\tGT:LEN\t0/0:{length}\t0/0:1"
        for index, length in enumerate(lengths)
    ]
    path = directory / "batch.vcf"
    path.write_text("\n".join(HEADER_LINES + records) + "\n")
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("batch", path, wait=True)
        assert lengths in read_stored_spans(cluster), "the decoded spans differ from the input's"
        sample_names = ["first"] if "--control" in sys.argv else ["first", "second"]
        cluster.run_command("withdraw", "--yes", *sample_names)
        cluster.wait_for_chunks()
        assert cluster.get_status()["erasure"]["is_complete"]
        kept_length_counts = [
            sum(span == length for span, length in zip(spans, lengths, strict=True))
            for spans in read_stored_spans(cluster)
        ]
    return any(kept_length_counts), (
        f"after a complete erasure, the chunk files have {kept_length_counts=} of a withdrawn "
        f"sample's {BLOCK_COUNT} FORMAT/LEN values"
    )


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            is_violated, description = check_promise(Path(name).resolve())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("BUG: " if is_violated else "OK: ") + description)
    sys.exit(int(is_violated))
