"""Ways to damage chunk files. docs/internals/format/chunk-file.md gives the layout."""

import os
import random
import struct
from pathlib import Path

from harness.chunk_files import FIRST_SPARSE_SLOT_INDEX

PAGE_BYTES = 4096
PAGE_PAYLOAD_BYTES = PAGE_BYTES - 4
CRC32C_POLYNOMIAL = 0x82F63B78


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (CRC32C_POLYNOMIAL if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def flip_bit(path: Path, offset: int, mask: int = 0x10) -> None:
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ mask]), offset)


def flip_bit_in_each_page(path: Path, generator: random.Random, start_offset: int = 0) -> None:
    for page_offset in range(start_offset, path.stat().st_size - PAGE_BYTES, PAGE_BYTES):
        flip_bit(path, page_offset + generator.randrange(PAGE_BYTES))


def flip_bits_after_first_page(path: Path, generator: random.Random) -> None:
    """Keeps a small index valid, so that a reader reaches the damaged cells."""
    flip_bit_in_each_page(path, generator, start_offset=PAGE_BYTES)


def damage_index(path: Path, generator: random.Random) -> None:
    flip_bit(path, generator.randrange(16))


def damage_trailer(path: Path, generator: random.Random) -> None:
    flip_bit(path, path.stat().st_size - 1 - generator.randrange(PAGE_BYTES))


def truncate_file(path: Path, generator: random.Random) -> None:
    os.truncate(path, generator.randrange(path.stat().st_size))


def remove_file(path: Path, _: random.Random) -> None:
    path.unlink()


def swap_files(first: Path, second: Path) -> None:
    first_content = first.read_bytes()
    first.write_bytes(second.read_bytes())
    second.write_bytes(first_content)


def forge_first_page(path: Path) -> None:
    forge_page(path, 0)


def forge_page(path: Path, page_index: int) -> None:
    """Changes the page's first payload byte and gives it a valid checksum."""
    attempt, stripe, slot, role, version, _ = path.stem.split("-")
    identity = (int(attempt, 16), int(stripe), int(slot), role == "secondary", int(version))
    prefix = struct.pack("<QIIIIQ", *identity, page_index)
    with path.open("r+b") as file:
        file.seek(page_index * PAGE_BYTES)
        payload = bytearray(file.read(PAGE_PAYLOAD_BYTES))
        assert struct.pack("<I", compute_crc32c(prefix + payload)) == file.read(4)
        payload[0] ^= 1
        file.seek(page_index * PAGE_BYTES)
        file.write(payload + struct.pack("<I", compute_crc32c(prefix + payload)))


def find_parity_files(paths: list[Path]) -> list[Path]:
    """Returns the last primary of each stripe, given all the files of a settled cluster."""
    paths = [path for path in paths if int(path.name.split("-")[2]) < FIRST_SPARSE_SLOT_INDEX]
    by_slot = sorted(paths, key=lambda path: int(path.name.split("-")[2]))
    return list({tuple(path.name.split("-")[:2]): path for path in by_slot}.values())
