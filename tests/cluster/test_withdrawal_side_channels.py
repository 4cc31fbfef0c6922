"""No size, estimate or error depends on the cells of a withdrawn sample."""

import json
import random

from harness.raw_reader import RawReader
from harness.rpc import encode_fields, encode_varint, parse_fields
from harness.vcf_text import define_key, write_vcf


def plan_tasks(reader, sample_name):
    """Returns a function that runs a TileTask on the sample's first tile as a reader, and returns
    its TaskOutcome."""
    plan = reader.call_server("coordinator", "machine-00", "PlanScanRequest", {2: sample_name})
    slots = (parse_fields(parse_fields(slot)[3][0]) for slot in parse_fields(plan[2][0])[6])
    index_size = parse_fields(next(slot for slot in slots if slot[1] == [1])[5][0])[2][0]
    (machine, chunk_id), grant = reader.plan_tile(sample_name.decode())

    def run_task(fields):
        task = {1: chunk_id, 2: index_size, 3: encode_fields(fields), 5: encode_fields({2: grant})}
        request = {1: encode_fields(task)}
        response = reader.call_server("node-0", machine, "RunTasksRequest", request)
        return dict(parse_fields(response[1][0]))

    return run_task


def test_task_outcomes_omit_withdrawn_cells(directory, cluster):
    """Regression test for S64, where a calls task works, and so fails, only at the sites at which a
    withdrawn sample is a carrier. Regression test for S79, where `useful_bytes` is the compressed
    size of that sample's calls."""
    generator = random.Random(1)
    site_count = 2000
    records = [
        f"chr1 {100 + index} . A G . . . GT:FT:DP 0/{index % 2}:PASS:{generator.randrange(99)} "
        "./.:.:. 0/0:PASS:9 0/1:PASS:9"
        for index in range(site_count)
    ]
    lines = [define_key("FORMAT", "FT", 1, "String"), define_key("FORMAT", "DP", 1, "Integer")]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", list("ABCD"), records, lines))
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "A", "B")
    reader = RawReader(cluster, "reader")
    run_task = plan_tasks(reader, b"C")

    # Zigzag codes: GT, four unused fields, and the String field FT in place of GQ.
    call_fields = encode_fields({1: bytes([0, 1, 1, 1, 1, 2]), 2: 1})
    calls = encode_fields({1: call_fields, 2: bytes([1]), 3: bytes([1])})
    outcomes = [
        run_task({1: bytes([site]), 2: bytes([1]), 3: bytes([0, 2]), 4: bytes([0, 1]), 7: calls})
        for site in range(4)
    ]
    assert outcomes == outcomes[:1] * 4

    def select_cells(*sample_indexes):
        task = {1: bytes([0]), 2: encode_varint(site_count), 3: bytes(sample_indexes)}
        outcome = run_task(task | {4: bytes([0, 1, 2]), 5: encode_fields({1: 64})})
        assert sum(outcome[4]) > 0, outcome
        return outcome

    assert select_cells(0) == select_cells(1) != select_cells(2)
    assert select_cells(0, 2, 3) == select_cells(1, 2, 3) != select_cells(0, 1, 3)

    # The size and the checksum of the result.
    masked = select_cells(0, 1, 2, 3)
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    run_task = plan_tasks(reader, b"C")
    erased = select_cells(0, 1, 2, 3)
    assert (masked[4], masked[5]) == (erased[4], erased[5])


def test_dry_run_omits_withdrawn_shapes(directory, cluster):
    """Regression test for S65. `--dry-run` gives the vector lengths, ploidies and FORMAT keys of a
    withdrawn sample's calls, also after the erasure."""
    calls = ["0/1:1:9,9", "1/2:1,2:0,9,9", "0/1/1:1:9,9", "0/1:1:9,9:PASS"]
    records = [
        f"chr1 {100 + index} . A G,T . . . GT:LAA:LAD{':FT' * call.endswith('PASS')} {call} "
        "0/1:1:9,9 0/2:2:9,9"
        for index, call in enumerate(calls)
    ]
    lines = [define_key("FORMAT", name, ".", "Integer") for name in ("LAA", "LAD")]
    lines.append(define_key("FORMAT", "FT", 1, "String"))
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", list("ABC"), records, lines))
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "A")

    def estimate_rows():
        return [
            json.loads(cluster.run_command("view", "--dry-run", f"-rchr1:{position}").stdout)
            for position in range(100, 100 + len(calls))
        ]

    estimates = estimate_rows()
    assert estimates[0]["row_count"] == 1
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["is_complete"]
    assert estimates + estimate_rows() == estimates[:1] * 2 * len(calls)


def test_dry_run_of_length_blocks(directory, cluster):
    """Regression test for H120. `view --dry-run` crashes on a variant record with FORMAT/LEN."""
    records = ["chr1 100 . A G,<*> . . . GT:LEN 0/1:. 0/0:50", "chr1 200 . A G . . . GT 0/1 0/0"]
    lines = [define_key("INFO", "END", 1, "Integer"), define_key("FORMAT", "LEN", 1, "Integer")]
    path = write_vcf(directory / "a.vcf", ["A", "B"], records, lines, version="4.5")
    cluster.ingest_batch("a", path)
    for options in ([], ["--merge-alleles"], ["-G"], ["--no-info"]):
        estimate = json.loads(cluster.run_command("view", "--dry-run", *options).stdout)
        assert estimate["row_count"] == 2
