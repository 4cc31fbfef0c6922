"""Writes wrong parity under valid page checksums."""

import struct

from corruption import PAGE_BYTES, PAGE_PAYLOAD_BYTES, compute_crc32c


def flip_payload_bits(path, payload_offset, mask=0x01):
    """Changes one payload byte of a chunk file, and gives its page a valid checksum."""
    attempt_id, stripe_index, slot_index, role, version, _ = path.stem.split("-")
    page_index, offset = divmod(payload_offset, PAGE_PAYLOAD_BYTES)
    identity = (
        int(attempt_id, 16),
        int(stripe_index),
        int(slot_index),
        role == "secondary",
        int(version),
    )
    prefix = struct.pack("<QIIIIQ", *identity, page_index)
    with path.open("r+b") as file:
        file.seek(page_index * PAGE_BYTES)
        payload = bytearray(file.read(PAGE_PAYLOAD_BYTES))
        payload[offset] ^= mask
        file.seek(page_index * PAGE_BYTES)
        file.write(payload + struct.pack("<I", compute_crc32c(prefix + payload)))


def find_tile_stripe(cluster):
    """Returns (copies, parity) of the largest tile, where stripes have one data slot."""
    chunks = cluster.list_chunks()
    stripe = max(chunks, key=lambda chunk: chunk.path.stat().st_size).stripe
    chunks = sorted(
        (chunk for chunk in chunks if chunk.stripe == stripe), key=lambda chunk: chunk.slot_index
    )
    return chunks[:2], chunks[2:]
