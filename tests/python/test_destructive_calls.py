"""Python methods destroy nothing that they were not given, and nothing after Ctrl-C."""

import _thread
import threading
import time

import pytest

import fidelis
from harness.small_vcf import write_small_vcf


@pytest.fixture(scope="module")
def cluster(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    cluster.ingest_batch(
        "a", write_small_vcf(tmp_path_factory.mktemp("input") / "a.vcf", ["a1", "a2"])
    )
    return cluster


@pytest.fixture
def client(cluster):
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        yield client


@pytest.mark.parametrize(
    "arguments",
    [
        {"samples": "", "batch": "a"},
        {"samples": " , ", "keep_info": "none"},
        {"samples": iter([]), "keep_info": "none"},
        {"batch": "", "keep_info": "none"},
        {"samples": ["a1"], "batch": ""},
        {"samples": ["a1"], "keep_info": []},
        {"keep_info": ","},
    ],
)
def test_withdrawal_refuses_an_empty_argument(client, arguments):
    with pytest.raises(fidelis.InvalidArgumentError, match="is empty"):
        client.withdraw(**arguments, confirm=False)


def test_withdrawal_takes_no_text_for_a_confirmation(client):
    with pytest.raises(fidelis.InvalidArgumentError, match="neither True nor False"):
        client.withdraw(["a1"], confirm="no")


def test_listing_refuses_an_empty_freeze_name(client):
    with pytest.raises(fidelis.InvalidArgumentError, match="freeze name is empty"):
        client.list_batches(freeze="")


@pytest.mark.parametrize(
    ("output_name", "input_name", "option", "text"),
    [
        ("out.pgen", "out.psam", "samples_file", "#IID\na1\n"),
        ("regions.txt", "regions.txt", "regions_file", "chr1\t100\t200\n"),
    ],
)
def test_export_keeps_its_input_files(client, tmp_path, output_name, input_name, option, text):
    (tmp_path / input_name).write_text(text)
    with pytest.raises(fidelis.InvalidArgumentError, match="the same file"):
        client.export(tmp_path / output_name, **{option: tmp_path / input_name})
    assert (tmp_path / input_name).read_text() == text


def test_interrupted_writes_are_not_sent_when_the_servers_return(cluster, client, tmp_path):
    for name in ("kept", "uncommitted"):
        client.ingest(name, write_small_vcf(tmp_path / f"{name}.vcf", [name]), part=(1, 1))
    cluster.stop_cluster()
    for call_method in (
        lambda: client.withdraw(["a1"], confirm=True),
        lambda: client.abort_ingest("kept"),
        lambda: client.commit_ingest("uncommitted"),
        lambda: client.create_freeze("freeze"),
    ):
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(0.3, _thread.interrupt_main).start()
            call_method()
    cluster.start_cluster()
    # Longer than the delay between the retries of a call.
    time.sleep(5)
    assert client.list_samples() == ["a1", "a2"]
    assert client.list_freezes() == []
    assert client.commit_ingest("kept").sample_count == 1


def test_export_refuses_a_path_with_nul(client, tmp_path):
    path = tmp_path / "kept.vcf"
    path.write_text("earlier")
    with pytest.raises(fidelis.InvalidArgumentError, match="NUL"):
        client.export(f"{path}\0.vcf")
    assert path.read_text() == "earlier"
