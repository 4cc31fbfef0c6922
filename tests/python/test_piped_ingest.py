"""The end of a pipe commits a batch only with --commit-at-eof."""

import os
import socket

import pytest

import fidelis
from harness.small_vcf import write_small_vcf


@pytest.fixture(scope="module")
def store(start_module_cluster):
    return start_module_cluster()


def make_socket_pair():
    return [end.detach() for end in socket.socketpair()]


@pytest.mark.parametrize("make_stream", [os.pipe, make_socket_pair])
@pytest.mark.parametrize("path", ["-", "/dev/stdin", "/dev/fd/0"])
def test_pipe_is_refused_unread(store, tmp_path, make_stream, path):
    content = write_small_vcf(tmp_path / "a.vcf", ["A"]).read_bytes()
    read_descriptor, write_descriptor = make_stream()
    os.write(write_descriptor, content)
    os.close(write_descriptor)
    with os.fdopen(read_descriptor, "rb") as stream:
        result = store.run_command("ingest", "--batch=refused", path, stdin=stream, check=False)
        assert stream.read() == content
    assert result.returncode == 1
    assert "--part 1/1" in result.stderr
    assert "--commit-at-eof" in result.stderr


def test_fifo_beside_a_file_is_refused_without_a_writer(store, tmp_path):
    os.mkfifo(tmp_path / "fifo.vcf")
    paths = [write_small_vcf(tmp_path / "a.vcf", ["A"]), tmp_path / "fifo.vcf"]
    result = store.run_command("ingest", "--batch=fifo", *paths, check=False)
    assert "fifo.vcf is a pipe" in result.stderr


def test_callable_regions_from_a_pipe_follow_the_same_rule(store, tmp_path):
    path = write_small_vcf(tmp_path / "a.vcf", ["C"])
    arguments = ("ingest", "--batch=exomes", "--unlisted=reference", "--callable=-", path)
    text = "chr1\t0\t500\n"
    assert "stdin is a pipe" in store.run_command(*arguments, input=text, check=False).stderr
    store.run_command(*arguments, "--commit-at-eof", input=text)


def test_accepted_forms_of_stdin(store, tmp_path):
    paths = {name: write_small_vcf(tmp_path / name, [name]) for name in ("file", "part", "eof")}
    with paths["file"].open() as file:
        store.run_command("ingest", "--batch=file", "-", stdin=file)
    store.run_command("ingest", "--batch=part", "--part=1/1", "-", input=paths["part"].read_text())
    store.run_command("ingest", "--batch=part", "--commit")
    text = paths["eof"].read_text()
    store.run_command("ingest", "--batch=eof", "--commit-at-eof", "-", input=text)
    for name in paths:
        assert len(store.view_records("--batch", name)) == 21


def test_python_needs_commit_at_eof(store, tmp_path):
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, write_small_vcf(tmp_path / "a.vcf", ["P"]).read_bytes())
    os.close(write_descriptor)
    path = f"/dev/fd/{read_descriptor}"
    with os.fdopen(read_descriptor), fidelis.connect(store.config_path) as client:
        with pytest.raises(fidelis.InvalidArgumentError, match="commit_at_eof=True"):
            client.ingest("python", path)
        assert client.ingest("python", path, commit_at_eof=True).site_count == 20
