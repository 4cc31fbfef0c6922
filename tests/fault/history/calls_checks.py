"""Checks `fidelis calls`. It names only carriers, so its rows must match a permitted snapshot."""

import math
from collections import defaultdict
from collections.abc import Iterator

from history.count_checks import list_sample_sets
from history.model import CONTIG, compute_rows_digest, generate_cells
from history.operations import Operation
from history.timeline import Timeline, Violation


def list_expected_calls(timeline: Timeline, calls: Operation, names: set[str]) -> list[str]:
    matrix = timeline.matrix
    start, end = calls.region or (0, math.inf)
    rows_by_position: dict[int, list[str]] = defaultdict(list)
    for name in sorted(names, key=matrix.parse_sample_name):
        batch_index, sample_index = matrix.parse_sample_name(name)
        cells = generate_cells(matrix, batch_index)
        for position in [position for position in cells if start <= position <= end]:
            genotype, depth, value = cells[position][sample_index].split(":")
            if "1" in genotype and int(depth) >= calls.min_depth:
                rows_by_position[position].append(
                    f"{CONTIG}\t{position}\tA\tG\t{name}\t{genotype}\t{depth}\t{value}"
                )
    return [row for _, rows in sorted(rows_by_position.items()) for row in rows]


def check_calls(timeline: Timeline, calls: Operation) -> Iterator[Violation]:
    # A command that fails may stop early.
    row_limit = None if calls.succeeded else calls.row_count
    if calls.rows_digest not in (
        compute_rows_digest(list_expected_calls(timeline, calls, names)[:row_limit])
        for names in list_sample_sets(timeline, calls)
    ):
        yield Violation(
            "calls",
            f"matches no permitted snapshot: row_count={calls.row_count} "
            f"min_depth={calls.min_depth}",
        )
