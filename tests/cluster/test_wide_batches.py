"""No batch that ingest accepts has too many samples for its withdrawal."""

import pytest

from harness.literal_batches import write_literal_batch


def write_batch(path, names):
    return write_literal_batch(path, names, ["100 A G . . GT" + " 0/1" * len(names)])


def test_withdrawn_names_exceed_one_transaction(store, tmp_path):
    names = [f"S{index}" for index in range(660_001)]
    store.ingest_batch("wide", write_batch(tmp_path / "a.vcf", names))
    (tmp_path / "names.txt").write_text("\n".join(names[:-1]) + "\n")
    store.run_command("withdraw", "--yes", "-S", tmp_path / "names.txt")
    store.run_command("withdraw", "--yes", "--batch=wide")
    assert store.run_command("samples").stdout == ""
    for name in [*names[:: 2**17], names[2**18 - 1], names[-2]]:
        with pytest.raises(RuntimeError, match='was withdrawn from batch "wide"'):
            store.ingest_batch("again", write_batch(tmp_path / "b.vcf", [name]))
    store.ingest_batch("wide", write_batch(tmp_path / "b.vcf", names[-1:]))


def test_too_many_samples_are_refused(store, tmp_path):
    path = write_batch(tmp_path / "a.vcf", [f"T{index}" for index in range(1_500_001)])
    with pytest.raises(RuntimeError, match="sample_count=1500001, more than 1500000"):
        store.ingest_batch("wider", path)
