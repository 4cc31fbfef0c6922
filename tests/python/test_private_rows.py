"""The Python interfaces have no row of a record whose only carriers are withdrawn."""

import pytest

import fidelis
from harness.literal_batches import write_literal_batch

# The sample `index` carries the positions with that bit.
POSITIONS = range(1, 65)


def test_arrays_and_datasets_keep_the_rows_of_their_snapshot(start_cluster, tmp_path):
    """Regression test for S58."""
    cluster = start_cluster(coordinator_options={"maintenance.erasure_delay_seconds": 0})
    records = [
        f"{position} A G . . GT " + " ".join(f"0/{position >> index & 1}" for index in range(4))
        for position in POSITIONS
    ]
    cluster.ingest_batch("a", write_literal_batch(tmp_path / "a.vcf", list("ABCD"), records))

    def assert_rows(arrays, remaining_mask):
        expected = [item for item in POSITIONS if item & remaining_mask or item & 15 == 0]
        assert arrays["variant_position"].__array__().tolist() == expected
        calls = arrays["call_genotype"].__array__()[:, -1].tolist()
        assert calls == [[0, position >> 3 & 1] for position in expected]
        return expected

    def open_dataset():
        return client.open_dataset(samples=["D"], chunk_row_count=7)

    def assert_interfaces(remaining_mask):
        expected = assert_rows(client.read(), remaining_mask)
        assert_rows(client.read(samples=["D"], split_alleles=True), remaining_mask)
        assert_rows(open_dataset(), remaining_mask)
        assert [p for arrays in client.scan() for p in arrays["variant_position"]] == expected
        parts = client.scan_batches()
        assert [p for part in parts for p in part["variant_position"]] == expected
        assert list(client.count()["POS"]) == expected

    def erase_samples():
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks()
        cluster.run_command("admin", "pause-maintenance")

    with fidelis.connect(cluster.config_path) as client:
        whole_dataset = open_dataset()
        cluster.run_command("admin", "pause-maintenance")
        client.withdraw(["A"], confirm=True)
        assert_interfaces(0b1110)
        pending_dataset = open_dataset()
        erase_samples()
        assert_interfaces(0b1110)
        assert_rows(pending_dataset, 0b1110)
        erased_dataset = open_dataset()

        client.withdraw(["B"], confirm=True)
        assert_interfaces(0b1100)
        assert_rows(erased_dataset, 0b1110)
        pending_dataset = open_dataset()
        client.withdraw(["C"], confirm=True)
        with pytest.raises(fidelis.ConflictError):
            pending_dataset["call_genotype"].compute()
        erase_samples()
        assert_interfaces(0b1000)
        assert_rows(erased_dataset, 0b1110)
        assert_rows(whole_dataset, 0b1111)


@pytest.mark.xfail(reason="H167", raises=fidelis.ConflictError, strict=True)
def test_dataset_outlasts_a_withdrawal_that_changes_no_row(cluster, tmp_path):
    """Only A carries 100, and B carries nothing that C lacks."""
    records = [
        "50 A G . . GT 0/0 0/1 0/1",
        "100 A G . . GT 0/1 0/0 0/0",
        "300 A G . . GT 0/0 0/0 1/1",
    ]
    cluster.ingest_batch("a", write_literal_batch(tmp_path / "a.vcf", list("ABC"), records))
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "A")
    with fidelis.connect(cluster.config_path) as client:
        dataset = client.open_dataset(samples=["C"])
        cluster.run_command("withdraw", "--yes", "B")
        assert dataset["call_genotype"].values.tolist() == [[[0, 1]], [[1, 1]]]
