"""The checker reports each kind of violation, and accepts what the promises allow."""

import dataclasses

import pytest
from history.checker import find_violations
from history.count_model import RECORDED_COLUMNS
from history.model import Matrix, compute_rows_digest
from history.operations import History, Operation
from remove_guards import GUARDS, REPOSITORY_DIRECTORY

MATRIX = Matrix(seed=1, samples_per_batch=3, site_count=20, sparse_batch_interval=0)
FIRST, SECOND, THIRD = map(MATRIX.get_sample_names, range(3))


def make_change(kind, names, start_time, succeeded=True):
    return Operation(kind, start_time, start_time + 1, succeeded, sample_names=names)


def make_scan(names, start_time, changed_column=None, value=".", **changes):
    """Two rows get `value` in `changed_column`, which is "INFO" or a sample."""
    rows = MATRIX.get_expected_rows(names, None)
    for index in (2, 3) if changed_column else ():
        columns = rows[index].split("\t")
        columns[4 + ["INFO", *names].index(changed_column)] = value
        rows[index] = "\t".join(columns)
    scan = Operation("scan", start_time, start_time + 1, True, returned_samples=names)
    scan.row_count, scan.rows_digest = len(rows), compute_rows_digest(rows)
    return dataclasses.replace(scan, **changes)


def find_broken_promises(*operations):
    history = History(MATRIX, [make_change("ingest", FIRST, 0), *operations])
    return {violation.promise for violation in find_violations(history)}


ACKNOWLEDGED = make_change("ingest", SECOND, 2)
UNACKNOWLEDGED = make_change("ingest", SECOND, 2, succeeded=False)
WITHDRAWAL = make_change("withdraw", FIRST[:1], 2)
LATER_INGEST = make_change("ingest", THIRD, 4)
LATER_WITHDRAWAL = make_change("withdraw", FIRST[1:2], 4)
CONFLICT = {
    "succeeded": False,
    "error": "exit_code=1 a sample was withdrawn during the scan; run the query again",
}
INTERRUPTED_SCAN = Operation("scan", 2.5, 3.5, sample_names=FIRST[:1], **CONFLICT)
FAILED_SCAN = Operation("scan", 2, 3, error="exit_code=1")
LAYOUT_ERROR = "exit_code=1 the position-major chunk does not exist yet"


def make_failed_scan(layout, error, may_lack_second_layout=True):
    return Operation(
        "scan", 2, 3, error=error, layout=layout, may_lack_second_layout=may_lack_second_layout
    )


@pytest.mark.parametrize(
    "operations",
    [
        [ACKNOWLEDGED, make_scan(FIRST, 2.5), make_scan(FIRST + SECOND, 4)],
        [UNACKNOWLEDGED, make_scan(FIRST, 4), make_scan(FIRST + SECOND, 6)],
        [WITHDRAWAL, make_scan(FIRST, 2.5), make_scan(FIRST[1:], 4)],
        [WITHDRAWAL, INTERRUPTED_SCAN, make_scan(FIRST[1:], 4)],
        [WITHDRAWAL, make_scan(FIRST, 2.5, **CONFLICT), make_scan(FIRST[1:], 4)],
        [make_failed_scan("position", LAYOUT_ERROR), make_scan(FIRST, 5)],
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
        ("P4", [make_scan(FIRST, 2.5, FIRST[0])]),
        ("P4", [WITHDRAWAL, make_scan(FIRST, 2.5, FIRST[0])]),
        ("P4", [WITHDRAWAL, make_scan(FIRST, 2.5, FIRST[1])]),
        ("P4", [WITHDRAWAL, make_scan(FIRST[1:], 2.5, "INFO", "AC=1")]),
        ("P4", [WITHDRAWAL, make_scan(FIRST, 2.5, FIRST[0], **CONFLICT), make_scan(FIRST[1:], 4)]),
        ("P5", [make_failed_scan("position", "exit_code=1 no quorum"), make_scan(FIRST, 5)]),
        ("P5", [make_failed_scan("position", LAYOUT_ERROR, False), make_scan(FIRST, 5)]),
        ("P5", [make_failed_scan("sample", "exit_code=1 no readable source"), make_scan(FIRST, 5)]),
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
                dataclasses.replace(INTERRUPTED_SCAN, sample_names=FIRST[1:]),
                make_scan(FIRST[1:], 5),
            ],
        ),
        ("withdrawal", [WITHDRAWAL, make_scan(FIRST, 4)]),
    ],
)
def test_violation_is_reported(promise, operations):
    assert find_broken_promises(*operations) == {promise}


@pytest.mark.parametrize(
    ("promises", "changes", "names"),
    [
        (set(), [ACKNOWLEDGED, LATER_INGEST], FIRST + SECOND),
        (set(), [WITHDRAWAL, LATER_WITHDRAWAL], FIRST[1:]),
        ({"P2"}, [ACKNOWLEDGED, LATER_INGEST], FIRST + THIRD),
        ({"P2"}, [ACKNOWLEDGED, LATER_WITHDRAWAL], FIRST[::2]),
        ({"withdrawal"}, [WITHDRAWAL, LATER_INGEST], FIRST + THIRD),
        ({"withdrawal"}, [WITHDRAWAL, LATER_WITHDRAWAL], FIRST[::2]),
    ],
)
def test_scan_during_two_changes_has_one_state(promises, changes, names):
    scan = make_scan(names, 1.5, end_time=6)
    history = History(MATRIX, [make_change("ingest", FIRST, 0), *changes, scan])
    assert {item.promise for item in find_violations(history, is_finished=False)} == promises


def make_count(names, start_time, erased_names=(), **changes):
    """Counts the rows of a scan, and so shares no code with the checker's tallies."""
    count = Operation("count", start_time, start_time + 1, True)
    for row in MATRIX.get_expected_rows(names, None):
        _, position, _, _, _, *cells = row.split("\t")
        dosages = [
            cell[:3].count("1")
            for name, cell in zip(names, cells, strict=True)
            if cell[0] != "." and name not in erased_names
        ]
        unlisted_count, allele_number = cells.count("."), 2 * len(dosages)
        frequency = "." if unlisted_count or not dosages else sum(dosages) / allele_number
        count.count_rows.append(
            f"{position} {sum(dosages)} {allele_number} {frequency} {dosages.count(1)} "
            f"{dosages.count(2)} 0 {dosages.count(0)} "
            f"{len(cells) - len(dosages) - unlisted_count} {unlisted_count}"
        )
    return dataclasses.replace(count, **changes)


def change_count_column(column_name, value):
    count = make_count(FIRST, 2)
    columns = count.count_rows[-1].split()
    columns[RECORDED_COLUMNS.index(column_name)] = value
    count.count_rows[-1] = " ".join(columns)
    return count


def list_call_rows(names):
    """Filters the rows of a scan, and so shares no code with the checker's expected calls."""
    return [
        "\t".join([*columns[:4], name, *cell.split(":")])
        for columns in (row.split("\t") for row in MATRIX.get_expected_rows(names, None))
        for name, cell in zip(names, columns[5:], strict=True)
        if "1" in cell[:3]
    ]


def make_calls(rows, start_time, **changes):
    calls = Operation("calls", start_time, start_time + 1, True, row_count=len(rows))
    calls.rows_digest = compute_rows_digest(rows)
    return dataclasses.replace(calls, **changes)


def erase_later_calls(name):
    return CALL_ROWS[:6] + [row for row in CALL_ROWS[6:] if name not in row]


def make_operation(kind, start_time, succeeded=True, **fields):
    error = "" if succeeded else "exit_code=1"
    return Operation(kind, start_time, start_time + 0.5, succeeded, error, **fields)


def make_freeze(start_time, **fields):
    return make_operation("create_freeze", start_time, freeze_name="v1", **fields)


def make_listing(start_time, *batch_indexes):
    batch_names = [MATRIX.get_batch_name(index) for index in batch_indexes]
    return make_operation("list_freezes", start_time, listed_freezes={"v1": batch_names})


FREEZE = make_freeze(1.2)
REVOCATION = make_operation("revoke_user", 2, credential="ada/0")
FIRST_ROWS = make_count(FIRST, 2).count_rows[:3]
CALL_ROWS, TWO_BATCH_CALL_ROWS = list_call_rows(FIRST), list_call_rows(FIRST + SECOND)
MASKED_CALL_ROWS = [row for row in CALL_ROWS if int(row.split()[6]) >= 30]


@pytest.mark.parametrize(
    ("promise", "operations"),
    [
        (None, [ACKNOWLEDGED, make_count(FIRST, 2.5), make_count(FIRST + SECOND, 2.5)]),
        (None, [ACKNOWLEDGED, make_count(SECOND[1:], 4, sample_names=SECOND[1:])]),
        (None, [WITHDRAWAL, make_count(FIRST, 2.5), make_count(FIRST[1:], 2.5)]),
        (None, [WITHDRAWAL, make_count(FIRST, 2.5, count_rows=FIRST_ROWS, **CONFLICT)]),
        ("count", [WITHDRAWAL, make_count(FIRST, 2.5, FIRST[:1], **CONFLICT)]),
        ("P5", [make_count(FIRST, 2.5, count_rows=FIRST_ROWS, **CONFLICT)]),
        (None, [make_count(FIRST, 2, count_rows=FIRST_ROWS, succeeded=False)]),
        (None, [FREEZE, ACKNOWLEDGED, make_count(FIRST, 4, freeze_name="v1")]),
        ("count", [ACKNOWLEDGED, make_count(FIRST, 4)]),
        ("count", [UNACKNOWLEDGED, make_count(FIRST + SECOND[:2], 4)]),
        ("count", [UNACKNOWLEDGED, make_scan(FIRST + SECOND, 4), make_count(FIRST, 6)]),
        ("count", [make_count(FIRST + SECOND, 2)]),
        ("count", [make_count(FIRST[1:2], 2, sample_names=FIRST[2:])]),
        ("count", [make_count(FIRST, 2, count_rows=FIRST_ROWS)]),
        ("count", [make_count(FIRST, 2, count_rows=FIRST_ROWS[1:], succeeded=False)]),
        ("count", [WITHDRAWAL, make_count(FIRST, 4)]),
        ("count", [WITHDRAWAL, make_count(FIRST, 2.5, FIRST[:1])]),
        ("count", [WITHDRAWAL, make_count(FIRST, 2.5, FIRST[1:2])]),
        ("count", [FREEZE, ACKNOWLEDGED, make_count(FIRST + SECOND, 4, freeze_name="v1")]),
        *(("count", [change_count_column(name, "7")]) for name in RECORDED_COLUMNS),
        (None, [ACKNOWLEDGED, make_calls(CALL_ROWS, 2.5), make_calls(TWO_BATCH_CALL_ROWS, 2.5)]),
        (None, [make_calls(MASKED_CALL_ROWS, 2, min_depth=30)]),
        (None, [make_calls(CALL_ROWS[:3], 2, succeeded=False)]),
        (None, [WITHDRAWAL, make_calls(CALL_ROWS[:3], 2.5, **CONFLICT)]),
        ("calls", [WITHDRAWAL, make_calls(erase_later_calls(FIRST[0]), 2.5, **CONFLICT)]),
        ("calls", [ACKNOWLEDGED, make_calls(CALL_ROWS, 4)]),
        ("calls", [UNACKNOWLEDGED, make_calls(list_call_rows(FIRST + SECOND[:2]), 4)]),
        ("calls", [make_calls(CALL_ROWS, 2, min_depth=30)]),
        ("calls", [make_calls(CALL_ROWS, 2, region=(1, 1000))]),
        ("calls", [make_calls(CALL_ROWS, 2, sample_names=FIRST[1:])]),
        ("calls", [make_calls(CALL_ROWS[:-1], 2)]),
        ("calls", [make_calls(CALL_ROWS[::-1], 2)]),
        ("calls", [make_calls([CALL_ROWS[0] + "0", *CALL_ROWS[1:]], 2)]),
        ("calls", [make_calls(CALL_ROWS[1:3], 2, succeeded=False)]),
        ("calls", [WITHDRAWAL, make_calls(CALL_ROWS, 4)]),
        ("calls", [WITHDRAWAL, make_calls(erase_later_calls(FIRST[0]), 2.5)]),
        ("calls", [WITHDRAWAL, make_calls(erase_later_calls(FIRST[1]), 2.5)]),
        ("calls", [FREEZE, ACKNOWLEDGED, make_calls(TWO_BATCH_CALL_ROWS, 4, freeze_name="v1")]),
        ("P5", [make_calls([], 2, succeeded=False, error="exit_code=1")]),
        (None, [FREEZE, ACKNOWLEDGED, make_scan(FIRST, 4, freeze_name="v1"), make_listing(4, 0)]),
        (None, [ACKNOWLEDGED, make_freeze(2.2), make_freeze(4), make_listing(5, 0, 1)]),
        (None, [FREEZE, ACKNOWLEDGED, make_freeze(4, succeeded=False, must_succeed=False)]),
        ("freeze", [FREEZE, ACKNOWLEDGED, make_scan(FIRST + SECOND, 4, freeze_name="v1")]),
        ("freeze", [FREEZE, ACKNOWLEDGED, make_freeze(4)]),
        ("freeze", [ACKNOWLEDGED, make_freeze(2.2), make_listing(4, 0), make_listing(5, 0, 1)]),
        ("freeze", [ACKNOWLEDGED, make_freeze(4), make_listing(5, 0)]),
        ("freeze", [FREEZE, make_listing(4, 1)]),
        ("freeze", [FREEZE, make_operation("list_freezes", 4)]),
        ("freeze", [make_listing(4, 0)]),
        ("withdrawal", [FREEZE, WITHDRAWAL, make_scan(FIRST, 4, freeze_name="v1")]),
        (None, [REVOCATION, make_scan(FIRST, 2.2, credential="ada/0")]),
        (None, [REVOCATION, make_scan(FIRST, 4, credential="ada/1")]),
        (None, [REVOCATION, make_operation("scan", 4, False, credential="ada/0")]),
        ("revocation", [REVOCATION, make_scan(FIRST, 4, credential="ada/0")]),
        ("revocation", [REVOCATION, make_scan(FIRST, 4, credential="ada/0", succeeded=False)]),
        ("revocation", [REVOCATION, make_operation("call_node", 4, credential="ada/0")]),
        ("P5", [REVOCATION, make_operation("scan", 4, False, credential="ada/1")]),
        *(
            ("P5", [make_operation(kind, 2, False, credential="ada/0")])
            for kind in ("count", "create_freeze", "list_freezes", "add_user", "revoke_user")
        ),
    ],
)
def test_counts_calls_freezes_and_users_are_checked(promise, operations):
    history = History(MATRIX, [make_change("ingest", FIRST, 0), *operations])
    promises = {violation.promise for violation in find_violations(history, is_finished=False)}
    assert promises == ({promise} if promise else set())


@pytest.mark.parametrize("guard_name", GUARDS)
def test_guard_removal_matches_the_source(guard_name):
    for substitution in GUARDS[guard_name].substitutions:
        assert substitution.original in (REPOSITORY_DIRECTORY / substitution.path).read_text()
