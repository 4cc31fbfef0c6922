"""The checker reports each kind of violation, and accepts what the promises allow."""

import dataclasses

import pytest
from history.checker import find_violations
from history.model import Matrix, compute_rows_digest, erase_cells, find_erased_rows
from history.operations import History, Operation
from remove_guards import GUARDS, REPOSITORY_DIRECTORY

MATRIX = Matrix(seed=1, samples_per_batch=3, site_count=20)
FIRST, SECOND = MATRIX.get_sample_names(0), MATRIX.get_sample_names(1)


def make_change(kind, names, start_time, succeeded=True):
    return Operation(kind, start_time, start_time + 1, succeeded, sample_names=names)


def make_scan(names, start_time, erased_index=None, **changes):
    rows = MATRIX.get_expected_rows(names, None)
    if erased_index is not None:
        erase_cells(rows, erased_index, [2, 3])
        changes.setdefault("has_withdrawal_warning", True)
    scan = Operation("scan", start_time, start_time + 1, True, returned_samples=names)
    scan.row_count, scan.rows_digest = len(rows), compute_rows_digest(rows)
    scan.erased_rows = find_erased_rows(names, rows)
    return dataclasses.replace(scan, **changes)


def find_broken_promises(*operations):
    history = History(MATRIX, [make_change("ingest", FIRST, 0), *operations])
    return {violation.promise for violation in find_violations(history)}


ACKNOWLEDGED = make_change("ingest", SECOND, 2)
UNACKNOWLEDGED = make_change("ingest", SECOND, 2, succeeded=False)
WITHDRAWAL = make_change("withdraw", FIRST[:1], 2)
INTERRUPTED_SCAN = Operation(
    "scan", 2.5, 3.5, error="withdrawn during the scan", sample_names=FIRST[:1]
)
FAILED_SCAN = Operation("scan", 2, 3, error="exit_code=1")


@pytest.mark.parametrize(
    "operations",
    [
        [ACKNOWLEDGED, make_scan(FIRST, 2.5), make_scan(FIRST + SECOND, 4)],
        [UNACKNOWLEDGED, make_scan(FIRST, 4), make_scan(FIRST + SECOND, 6)],
        [WITHDRAWAL, make_scan(FIRST, 2.5), make_scan(FIRST[1:], 4)],
        [WITHDRAWAL, INTERRUPTED_SCAN, make_scan(FIRST[1:], 4)],
        [WITHDRAWAL, make_scan(FIRST, 2.5, erased_index=0)],
        [Operation("outage", 2.5, 4), FAILED_SCAN, make_scan(FIRST, 5)],
    ],
)
def test_allowed_history_passes(operations):
    assert not find_broken_promises(*operations)


@pytest.mark.parametrize(
    ("promise", "operations"),
    [
        ("P1", [ACKNOWLEDGED, make_scan(FIRST, 4)]),
        ("P1", [make_scan(FIRST, 2), Operation("outage", 4, 5)]),
        ("P2", [UNACKNOWLEDGED, make_scan(FIRST + SECOND[:2], 4)]),
        ("P2", [UNACKNOWLEDGED, make_scan(FIRST + SECOND, 4), make_scan(FIRST, 6)]),
        ("P2", [make_scan(FIRST + SECOND, 2)]),
        ("P2", [make_scan(FIRST, 2, row_count=1)]),
        ("P3", [ACKNOWLEDGED, make_scan(FIRST, 4), make_scan(FIRST + SECOND, 6)]),
        ("P4", [make_scan(FIRST, 2, rows_digest="0")]),
        (
            "P4",
            [
                make_scan(FIRST, 2, succeeded=False, must_succeed=False, row_count=1),
                make_scan(FIRST, 4),
            ],
        ),
        ("P4", [make_scan(FIRST, 2.5, erased_index=0)]),
        ("P4", [WITHDRAWAL, make_scan(FIRST, 2.5, erased_index=1)]),
        ("P4", [WITHDRAWAL, make_scan(FIRST, 2.5, erased_index=0, has_withdrawal_warning=False)]),
        ("P5", [FAILED_SCAN, make_scan(FIRST, 5)]),
        ("P5", [Operation("ingest", 2, 3, error="exit_code=1"), make_scan(FIRST, 5)]),
        ("P5", [INTERRUPTED_SCAN, make_scan(FIRST, 5)]),
        ("P5", [WITHDRAWAL, FAILED_SCAN, make_scan(FIRST[1:], 5)]),
        (
            "P5",
            [
                WITHDRAWAL,
                dataclasses.replace(INTERRUPTED_SCAN, start_time=3.2),
                make_scan(FIRST[1:], 5),
            ],
        ),
        (
            "P5",
            [
                WITHDRAWAL,
                dataclasses.replace(INTERRUPTED_SCAN, sample_names=[]),
                make_scan(FIRST[1:], 5),
            ],
        ),
        ("withdrawal", [WITHDRAWAL, make_scan(FIRST, 4)]),
    ],
)
def test_violation_is_reported(promise, operations):
    assert find_broken_promises(*operations) == {promise}


@pytest.mark.parametrize("guard_name", GUARDS)
def test_guard_removal_matches_the_source(guard_name):
    for substitution in GUARDS[guard_name].substitutions:
        assert substitution.original in (REPOSITORY_DIRECTORY / substitution.path).read_text()
