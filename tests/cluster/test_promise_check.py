"""A smoke test of tests/promises, without faults. `make check-promises` runs the whole check."""

from dataclasses import replace

from promises.alterations import check_alterations
from promises.batches import load_batch
from promises.client import RecordingClient
from promises.comparison import FIRST_BOUNDARY, match_consecutive_rows
from promises.ingester import Ingester
from promises.inputs import Genome
from promises.operations import Change, RecordDirectory
from promises.queries import Query, draw_query
from promises.record_check import check_record
from promises.tables import Table


def test_correct_record_passes_and_altered_ones_fail(cluster, tmp_path):
    record = RecordDirectory(tmp_path)
    # With this seed, the first batch has only GT.
    client = RecordingClient(cluster, record, seed="smoke 5")
    ingester = Ingester(client, Genome(seed=1), prefix="a")
    client.run_read(Query("samples"))
    for name in ("first", "second"):
        change, paths, options = ingester.write_input(name, file_count=1)
        client.run_write(change, "ingest", *options, *paths)
    names = client.fetch_known_names()
    for _ in range(12):
        client.run_read(draw_query(client.generator, names, is_python=False))
    regions = ["chr1:1-2000"]
    client.run_read(Query("view", regions=regions, min_gq=20))
    client.run_read(Query("count --per-sample", regions=regions, form="split"))
    weights = [f"{allele} {allele.split(':')[3]} 0.125" for allele, _ in names.alleles[:20]]
    client.run_read(Query("score", variants=weights, form="split"))

    operations = record.read_operations()
    assert check_record(record, operations).violations == []
    outcomes = check_alterations(record, operations)
    assert outcomes["undetected"] == []
    assert set(outcomes["reported"]) >= {
        *("wrong call (text)", "stale read", "uncommitted batch", "absent mask field accepted"),
        *("wrong SCORE_SUM (text)", "wrong N_SINGLETON (text)"),
    }


def test_only_the_refusal_of_a_hidden_key_passes(cluster, tmp_path):
    record = RecordDirectory(tmp_path)
    client = RecordingClient(cluster, record, seed="smoke")
    ingester = Ingester(client, Genome(seed=1), prefix="a")
    change, paths, options = ingester.write_input("first", file_count=1)
    client.run_write(change, "ingest", *options, *paths)
    sample = load_batch(record.input_directory / change.input_id).sample_names[0]
    withdrawal = Change("withdraw-samples", "first", change.input_id, [sample])
    client.run_write(withdrawal, "withdraw", "--yes", sample)
    for keys in (["AC"], ["DP"]):
        client.run_read(Query("view", regions=["chr1:1-2000"], info_keys=keys))

    *writes, answer, refusal = record.read_operations()
    assert check_record(record, [*writes, answer, refusal]).violations == []
    for altered in (
        replace(answer, query=replace(answer.query, info_keys=["AC", "DP"])),
        replace(refusal, stderr='unknown INFO key "DP"'),
    ):
        assert check_record(record, [*writes, altered]).violations


def test_failed_read_has_the_first_rows_of_its_last_position():
    rows = [(f"chrY 100 A {allele}", ["1"]) for allele in "CGT"]

    def is_prefix(actual_rows):
        actual, expected = Table(["AC"], actual_rows), Table(["AC"], rows)
        end = match_consecutive_rows(
            actual, expected, FIRST_BOUNDARY, is_truncated=True, is_ordered=True
        )
        return not isinstance(end, str)

    assert is_prefix(rows[:2])
    assert not is_prefix(rows[1:])
