"""The Python interfaces have no row of a record whose only carriers are withdrawn."""

import pickle
import tomllib
from concurrent.futures import ThreadPoolExecutor

import fidelis
from harness.client_config import write_client_config
from harness.delaying_proxy import run_latency_proxy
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
        assert_rows(pending_dataset, 0b1100)
        erase_samples()
        assert_rows(pending_dataset, 0b1100)
        assert_interfaces(0b1000)
        assert_rows(erased_dataset, 0b1110)
        assert_rows(whole_dataset, 0b1111)


def test_dataset_outlasts_a_withdrawal_that_changes_no_row(cluster, tmp_path):
    """Regression test for H167. Only A carries 100, and B carries nothing that C lacks."""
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


def test_merged_dataset_keeps_private_records_outside_its_regions(cluster, tmp_path):
    """Regression test for H167. The private insertion joins the row, but ends before the region."""
    records = ["100 A AT . . GT 0/1 0/0 0/0", "200 A G . . GT 0/0 0/1 0/0"]
    cluster.ingest_batch("a", write_literal_batch(tmp_path / "a.vcf", list("ABC"), records))
    path = write_literal_batch(tmp_path / "b.vcf", ["D"], ["100 ACG A . . GT 0/1"])
    cluster.ingest_batch("b", path)
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "A")
    with fidelis.connect(cluster.config_path) as client:
        dataset = client.open_dataset("chr1:102-300", samples=["C", "D"], merge_alleles=True)
        cluster.run_command("withdraw", "--yes", "B")
        alleles = pickle.loads(pickle.dumps(dataset))["variant_allele"].values.tolist()
        assert alleles == [["ACG", "A"], ["A", "G"]]


def test_read_during_a_series_of_withdrawals_has_the_rows_of_one_snapshot(cluster, tmp_path):
    """Regression test for H167. Each withdrawal makes records private, and several of them precede
    each reply of the coordinator.
    """
    sample_count = 600
    names = [f"S{index}" for index in range(sample_count)]
    # Each sample carries a record alone, one with the next sample, and one with the next two.
    carriers = [
        range(start, start + size) for start in range(sample_count - 2) for size in (1, 2, 3)
    ]
    records = [
        f"{position} A G . . GT "
        + " ".join("0/1" if index in indexes else "0/0" for index in range(sample_count))
        for position, indexes in enumerate(carriers, 1)
    ]
    cluster.ingest_batch("a", write_literal_batch(tmp_path / "a.vcf", names, records))
    cluster.run_command("admin", "pause-maintenance")
    # Neighbors are withdrawn long after each other.
    order = [index for offset in range(3) for index in range(offset, sample_count - 1, 3)]
    cluster.run_command("withdraw", "--yes", names[order[0]])
    address = tomllib.loads(cluster.config_path.read_text())["coordinators"][0]
    with (
        run_latency_proxy(address, 0.1) as proxy,
        fidelis.connect(write_client_config(cluster, [proxy])) as client,
        ThreadPoolExecutor(1) as pool,
    ):
        read = pool.submit(client.read, samples=names[-1:], info=False)
        withdrawn_count = 1
        while not read.done() and withdrawn_count < len(order):
            cluster.run_command("withdraw", "--yes", names[order[withdrawn_count]])
            withdrawn_count += 1
        positions = read.result()["variant_position"].tolist()
    withdrawn_sets = (set(order[:count]) for count in range(1, withdrawn_count + 1))
    assert positions in (
        [position for position, indexes in enumerate(carriers, 1) if set(indexes) - withdrawn]
        for withdrawn in withdrawn_sets
    )
