"""Uncompressed BCF reads as incomplete even if the kernel cuts a write between two records."""

import itertools
import os
import random
import resource
import socket
import struct

import pytest

from harness import run_program
from harness.literal_batches import write_literal_batch

PAGE_SIZE_BYTES = 4096


@pytest.fixture(scope="module")
def content(store, tmp_path_factory):
    generator = random.Random(1)
    records = [
        f"{position} A {'C' * generator.randint(1, 9)} . . GT 0/1" for position in range(1, 100_000)
    ]
    path = write_literal_batch(tmp_path_factory.mktemp("input") / "a.vcf", ["S"], records)
    store.ingest_batch("short_records", path)
    return store.run_command("view", "-Ou", text=False).stdout


def list_record_offsets(content):
    offsets = [9 + struct.unpack_from("<I", content, 5)[0]]
    while offsets[-1] < len(content):
        offsets.append(offsets[-1] + 8 + sum(struct.unpack_from("<II", content, offsets[-1])))
    return offsets[:-1]


def is_readable(content):
    result = run_program("bcftools", "view", "-GH", input=content, text=False, check=False)
    return result.returncode == 0


def test_file_that_reaches_its_size_limit(store, content, tmp_path):
    path, size_bytes = tmp_path / "output.bcf", list_record_offsets(content)[10_001]

    def limit_file_size():
        resource.setrlimit(resource.RLIMIT_FSIZE, (size_bytes, size_bytes))
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

    process = store.start_command("view", "-Ou", "-o", path, preexec_fn=limit_file_size)
    assert process.wait(timeout=100) != 0
    assert path.stat().st_size == size_bytes
    assert is_readable(content[:size_bytes])
    assert not is_readable(path.read_bytes())


@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_complete_file_may_start_at_any_offset(store, content, tmp_path, mode):
    with (tmp_path / "output").open(mode, buffering=0) as file:
        file.write(b"prefix")
        assert store.start_command("view", "-Ou", stdout=file).wait(timeout=100) == 0
    assert (tmp_path / "output").read_bytes() == b"prefix" + content


def test_no_page_of_a_pipe_ends_between_records(store, content):
    """A killed writer leaves whole pages. In packet mode, each read returns one of them."""
    read_descriptor, write_descriptor = os.pipe2(os.O_DIRECT)
    process = store.start_command("view", "-Ou", stdout=write_descriptor)
    os.close(write_descriptor)
    with os.fdopen(read_descriptor, "rb", buffering=0) as pipe:
        pages = list(iter(lambda: pipe.read(PAGE_SIZE_BYTES), b""))
    assert process.wait(timeout=100) == 0
    assert b"".join(pages) == content
    assert not set(itertools.accumulate(map(len, pages))) & set(list_record_offsets(content))


def test_socket_gets_the_complete_output(store, content):
    reader, writer = socket.socketpair()
    with reader, reader.makefile("rb") as stream:
        with writer:
            process = store.start_command("view", "-Ou", stdout=writer)
        assert stream.read() == content
    assert process.wait(timeout=100) == 0
