"""A record's INFO, FORMAT keys and span reveal no withdrawn sample."""

import pytest

from harness import Cluster
from harness.literal_batches import COMMON_KEYS, LiteralBatches
from harness.raw_reader import CONFLICT, PERMISSION_DENIED, SERVED, SITE_KIND, RawReader
from harness.rpc import encode_fields, parse_fields

INFO_KEYS = [*COMMON_KEYS, "INFO AC A Integer", "INFO AF A Float", "INFO MLEAC A Integer"]
ALL_COLUMNS = 0x7F
COUNT_KEY_INDEXES, HIDDEN_KEY_INDEXES = bytes([5, 6]), bytes([7])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("site_columns") / "cluster") as running:
        yield running


@pytest.fixture(scope="module")
def reader(cluster):
    return RawReader(cluster, "reader")


@pytest.fixture
def batches(cluster, tmp_path):
    cluster.run_command("admin", "pause-maintenance")
    added = LiteralBatches(cluster, tmp_path)
    yield added
    added.withdraw_batches()


def withdraw_sample(batches, index, *options):
    batches.cluster.run_command("withdraw", "--yes", f"{batches.names[-1]}-{index}", *options)


def run_erasure(cluster):
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    cluster.run_command("admin", "pause-maintenance")


def read_first_site(reader, chunk, grant, key_indexes):
    """Returns the error code and the checksum of a task that reads these INFO keys."""
    machine, chunk_id = chunk
    sites = {2: ALL_COLUMNS, 4: key_indexes, 5: 1, 7: encode_fields({2: bytes([0, 1])})}
    task = encode_fields({8: encode_fields(sites)})
    fields = {1: chunk_id, 2: 100, 3: task, 5: encode_fields({2: grant, 3: 1})}
    response = reader.call_server("node-0", machine, "RunTasksRequest", {1: encode_fields(fields)})
    outcome = parse_fields(response[1][0])
    return sum(outcome[1]), b"".join(outcome[5])


def test_nodes_send_no_stored_count_and_no_hidden_key(batches, reader):
    stored, redacted = set(), set()
    for cells in ("AC=1;AF=0.25;MLEAC=1 GT 0/0 0/1", "AC=3;AF=0.75;MLEAC=3 GT 1/1 0/1"):
        batches.add_batch([f"5 A C . {cells}"], keys=INFO_KEYS)
        remaining_name = f"{batches.names[-1]}-1"
        chunk, grant = reader.plan_tile(remaining_name, SITE_KIND)
        stored.add(read_first_site(reader, chunk, grant, COUNT_KEY_INDEXES))
        withdraw_sample(batches, 0)
        assert read_first_site(reader, chunk, grant, COUNT_KEY_INDEXES)[0] == CONFLICT
        chunk, grant = reader.plan_tile(remaining_name, SITE_KIND)
        assert reader.read_page(chunk, grant) == PERMISSION_DENIED
        assert read_first_site(reader, chunk, grant, HIDDEN_KEY_INDEXES)[0] == CONFLICT
        redacted.add(read_first_site(reader, chunk, grant, COUNT_KEY_INDEXES))
    assert [code for code, _ in stored] == [SERVED, SERVED]
    assert [code for code, _ in redacted] == [SERVED]


def test_grant_after_an_erasure_ends_with_the_next_withdrawal(cluster, batches, reader):
    batches.add_batch(["5 A C . AC=4;MLEAC=4 GT 0/1 1/1 0/1"], keys=INFO_KEYS)
    remaining_name = f"{batches.names[0]}-2"
    withdraw_sample(batches, 0)
    run_erasure(cluster)
    assert reader.read_page(*reader.plan_tile(remaining_name, SITE_KIND)) == PERMISSION_DENIED
    assert batches.view_info("-G") == ["AC=3"]
    withdraw_sample(batches, 0, "--keep-info=none")
    assert reader.read_page(*reader.plan_tile(remaining_name, SITE_KIND)) == PERMISSION_DENIED
    run_erasure(cluster)
    chunk, grant = reader.plan_tile(remaining_name, SITE_KIND)
    assert reader.read_page(chunk, grant) == SERVED
    withdraw_sample(batches, 1)
    assert read_first_site(reader, chunk, grant, COUNT_KEY_INDEXES)[0] == CONFLICT
    assert batches.view_info("-G") == ["AC=1"]


def test_format_has_only_keys_of_remaining_samples(cluster, batches):
    keys = [*COMMON_KEYS, "FORMAT PID 1 String", "FORMAT PS 1 Integer", "FORMAT PQ 1 Float"]
    records = [
        "5 A C . . GT:PID:PS:PQ 0|1:5_A_C:5:1.5 0/1:.:.:. 0/0:.:.:.",
        "6 A C . . GT:PID:PS:PQ 0|1:5_A_C:5:1.5 0/1:.:.:. 0|1:.:5:.",
    ]
    batches.add_batch(records, keys=keys)
    subset = f"--samples={batches.names[0]}-1"

    def list_columns(*options):
        return [" ".join(row[8:]) for row in batches.run_query("view", *options)[0]]

    withdraw_sample(batches, 0)
    expected = ["GT 0/1 0/0", "GT:PS 0/1:. 0|1:5"]
    assert list_columns() == list_columns("--split-alleles") == expected
    run_erasure(cluster)
    assert list_columns() == list_columns("--merge-alleles") == expected
    assert list_columns(subset) == ["GT 0/1", "GT:PS 0/1:."]
    withdraw_sample(batches, 2)
    run_erasure(cluster)
    assert list_columns(subset) == ["GT 0/1", "GT 0/1"]


def test_erasure_shortens_spans_to_the_remaining_lengths(cluster, batches):
    # More samples than one scan of the erasure selects.
    cells = " 0/0:5:." * 2100
    records = [
        f"100 A <*> . . GT:LEN:PS 0/0:400:1{cells} 0/0:20:1",
        f"1000 A <*> . END=1100 GT:LEN:PS 0/0:400:1{cells} 0/0:20:.",
    ]
    batches.add_batch(records, keys=[*COMMON_KEYS, "FORMAT LEN 1 Integer", "FORMAT PS 1 Integer"])

    def list_covered_positions():
        positions = (119, 120, 1100, 1101)
        return [index for index in positions if batches.view_info("-r", f"chr1:{index}")]

    assert len(list_covered_positions()) == 4
    withdraw_sample(batches, 0)
    run_erasure(cluster)
    assert list_covered_positions() == [119, 1100]
    rows, _ = batches.run_query("view", f"--samples={batches.names[0]}-1")
    assert [row[8] for row in rows] == ["GT:LEN:PS", "GT:LEN"]


def test_redacted_sites_are_read_whole_and_without_their_machine(
    cluster, batches, reader, tmp_path
):
    positions = range(1, 60_000)
    records = [f"{index} A C . AC=3;AF=0.75;MLEAC={index} GT 1/1 0/1" for index in positions]
    batches.add_batch(records, keys=INFO_KEYS)
    withdraw_sample(batches, 0)
    regions_path = tmp_path / "regions.bed"
    regions_path.write_text("".join(f"chr1\t{index - 1}\t{index}\n" for index in positions[::3]))

    def check_rows():
        for options, expected in [([], positions), (["-R", regions_path], positions[::3])]:
            for omission in ([], ["-G"]):
                rows, _ = batches.run_query("view", *options, *omission)
                assert [int(row[1]) for row in rows] == list(expected)
                assert {row[7] for row in rows} == {"AC=1;AF=0.5"}

    check_rows()
    # Paused maintenance has built no replica, so a node must decode the chunk.
    (machine, _), _ = reader.plan_tile(f"{batches.names[0]}-1", SITE_KIND)
    cluster.kill_machines([machine])
    check_rows()
    cluster.start_cluster()
