"""A smoke test of tests/promises, without faults. `make check-promises` runs the whole check."""

from promises.alterations import check_alterations
from promises.client import RecordingClient
from promises.ingester import Ingester
from promises.inputs import Genome
from promises.operations import RecordDirectory
from promises.queries import Query, draw_query
from promises.record_check import check_record


def test_correct_record_passes_and_altered_ones_fail(cluster, tmp_path):
    record = RecordDirectory(tmp_path)
    client = RecordingClient(cluster, record, seed="smoke")
    ingester = Ingester(client, Genome(seed=1), prefix="a")
    client.run_read(Query("samples"))
    for name in ("first", "second"):
        change, paths, options = ingester.write_input(name, file_count=1)
        client.run_write(change, "ingest", *options, *paths)
    names = client.fetch_known_names()
    for _ in range(12):
        client.run_read(draw_query(client.generator, names, is_python=False))

    operations = record.read_operations()
    assert check_record(record, operations).violations == []
    outcomes = check_alterations(record, operations)
    assert outcomes["undetected"] == []
    assert {"wrong call (text)", "stale read", "uncommitted batch"} <= set(outcomes["reported"])
