"""The phase of derived and assumed calls depends only on the remaining samples (S63)."""

import pytest

import fidelis
from harness.literal_batches import write_literal_batch

REFERENCE = "--unlisted=reference"
OTHER_RECORDS = ["100 A T . . GT 0/1", "200 A G . . GT 0/1"]


def withdraw_sample(batches, sample_index):
    batches.cluster.run_command("withdraw", "--yes", f"{batches.names[0]}-{sample_index}")


def list_absent_calls(batches, *options):
    """Returns the derived and the assumed call of the first batch's last sample."""
    rows = batches.view_cells("--split-alleles", *options)
    return [row.split()[-2] for row in rows if not row.startswith("100 G")]


@pytest.mark.parametrize(
    ("calls", "before", "after"),
    [
        ("0/1 0|1", ["0/0", "0/0"], ["0|0", "0|0"]),
        ("0|1 0|1", ["0|0", "0|0"], ["0|0", "0|0"]),
        ("0|1 0/1", ["0/0", "0/0"], ["0/0", "0/0"]),
        ("0|1 ./.", ["./.", "0|0"], ["./.", "0/0"]),
    ],
)
def test_assumed_calls_do_not_reveal_the_phase_of_a_withdrawn_sample(batches, calls, before, after):
    batches.add_batch([f"100 A G . . GT {calls}"], REFERENCE)
    batches.add_batch(OTHER_RECORDS, REFERENCE)
    batches.cluster.run_command("freeze", "create", batches.directory.name)
    assert list_absent_calls(batches) == before
    withdraw_sample(batches, 0)
    assert list_absent_calls(batches) == after
    assert list_absent_calls(batches, "--freeze", batches.directory.name) == after


def test_unphased_samples_of_all_parts_count(batches):
    name = batches.directory.name
    samples = [f"{name}-{index}" for index in range(3)]
    # The second part has another order of the samples.
    parts = [(samples, "100 A G . . GT 0/1 0|1 0|1")]
    parts.append(([samples[1], samples[2], samples[0]], "chr2:1 A G . . GT 0/1 0|1 0|1"))
    for number, (part_samples, record) in enumerate(parts, start=1):
        path = write_literal_batch(batches.directory / f"{number}.vcf", part_samples, [record])
        batches.cluster.ingest_batch(name, f"--part={number}/2", REFERENCE, path)
    batches.cluster.ingest_batch(name, "--commit")
    batches.names.append(name)
    batches.add_batch(OTHER_RECORDS, REFERENCE)
    for sample_index, call in enumerate(["0/0", "0|0"]):
        withdraw_sample(batches, sample_index)
        assert list_absent_calls(batches, "-rchr1") == [call, call]
    batches.cluster.wait_for_chunks()
    assert list_absent_calls(batches, "-rchr1") == ["0|0", "0|0"]


def test_dataset_fails_only_when_the_phase_changes(batches):
    batches.add_batch(["100 A G . . GT 0/1 0/1 0|1"], REFERENCE)
    batches.add_batch(OTHER_RECORDS[1:], REFERENCE)
    samples = [f"{batches.names[0]}-2", f"{batches.names[1]}-0"]
    with fidelis.connect(batches.cluster.config_path) as client:

        def open_phases():
            return client.open_dataset(samples=samples, info=False)["call_genotype_phased"]

        phases = open_phases()
        withdraw_sample(batches, 0)
        assert phases.compute().values[:, 0].tolist() == [True, False]
        withdraw_sample(batches, 1)
        with pytest.raises(fidelis.ConflictError, match="changes the phase"):
            phases.compute()
        assert open_phases().values[:, 0].tolist() == [True, True]
