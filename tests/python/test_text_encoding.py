"""Names and paths that are not UTF-8 pass through Python as surrogates."""

import os

import pytest

import fidelis
from harness.ingest_checks import withdraw_batches_at_exit
from harness.literal_batches import write_literal_batch

LATIN1_NAME = os.fsdecode(b"\xe9chantillon")


def test_latin1_sample_and_path(cluster, tmp_path):
    path = tmp_path / f"{LATIN1_NAME}.vcf"
    write_literal_batch(path, ["NAME", "B"], ["5 A G . . GT 1/1 0/0"])
    path.write_bytes(path.read_bytes().replace(b"NAME", os.fsencode(LATIN1_NAME)))
    client = fidelis.connect(cluster.config_path, thread_count=2)
    with withdraw_batches_at_exit(cluster):
        client.ingest("a", path)
        assert client.list_samples() == [LATIN1_NAME, "B"]
        assert client.read(samples=LATIN1_NAME)["call_genotype"].sum() == 2
        counts = client.count(groups={LATIN1_NAME: [LATIN1_NAME]})
        assert (list(counts["GROUP"]), list(counts["AN"])) == ([LATIN1_NAME], [2])
        with pytest.raises(fidelis.InvalidArgumentError, match=r"SAMPLE .* not UTF-8"):
            client.calls().read_all()
        with pytest.raises(fidelis.InvalidArgumentError, match=r"CARRIERS .* not UTF-8"):
            client.scan_counts(carriers=True).read_all()
        with pytest.raises(fidelis.InvalidArgumentError, match=r"sample_id .* not UTF-8"):
            client.open_dataset()
        client.withdraw([LATIN1_NAME], confirm=True)
        assert client.list_samples() == ["B"]
