"""Checks one read against every state of the store that it may have seen."""

import itertools
import math
import re
from dataclasses import dataclass, field, replace

from promises.answers import compute_answer, find_refusal, list_view_columns
from promises.cells import AbsentFieldError, list_cells
from promises.comparison import (
    FIRST_BOUNDARY,
    Boundary,
    find_difference,
    match_consecutive_rows,
    sort_within_positions,
)
from promises.operations import Operation, RecordDirectory
from promises.queries import LISTINGS, SAMPLE_SUMS, Query
from promises.rows import list_rows
from promises.selection import Refusal, RefusalError, Selection, resolve_selection
from promises.site_columns import is_key_visible
from promises.tables import Table, parse_answer
from promises.timeline import Timeline, find_prefix_lengths, get_input_id

WITHDRAWAL_ERROR = re.compile("withdrawn during the scan.*run the query again")
MASK_ERROR = re.compile(r'batch "(.+?)".*needs FORMAT/(\w+), which the record at (\w+):(\d+) lacks')
OPTIONAL_INFO_KEYS = ("DP", "CSQ", "NOTE", "DB")


@dataclass
class ReadResult:
    # exact, refused, conflict or mismatched-shards; or the broken promise.
    outcome: str
    violation: str = ""
    # The numbers of commits and of withdrawals in each state that explains the answer.
    states: list[tuple[int, int]] = field(default_factory=list)
    value_count: int = 0


def list_dependencies(query: Query, selection: Selection) -> set[tuple[str, str]]:
    """Returns the samples, site lists and optional INFO keys that `query` uses, by input ID."""
    keys = OPTIONAL_INFO_KEYS if query.info_keys is None else query.info_keys
    return {
        (selected.state.input_id, name)
        for selected in selection
        for name in selected.list_sample_names()
        + ["site list"]
        + [key for key in keys if query.command == "view" and is_key_visible(key, selected)]
    }


def list_hidden_key_errors(query: Query, selection: Selection) -> list[str]:
    """A query must fail with one of these messages, if there is any."""
    return [
        f'hidden INFO key "{key}" of batch "{selected.state.name}"'
        for key in query.info_keys or []
        for selected in selection
        if not is_key_visible(key, selected)
    ]


def find_shard_digests(output: str) -> list[str]:
    return re.findall("##fidelis_snapshot_digest=(.+)", output)


class ReadCheck:
    def __init__(self, record: RecordDirectory, timeline: Timeline, operation: Operation) -> None:
        assert operation.query
        self.record, self.timeline, self.operation = record, timeline, operation
        self.query: Query = operation.query
        # Whether the documents define the order of the rows at one position.
        self.is_ordered = self.query.form != "merge" and not self.query.apply_filters
        interval = operation.start, operation.end
        if backup := timeline.backups.get(operation.backup):
            interval = backup.start, backup.end
        self.snapshot_interval = interval
        self.withdrawal_counts = find_prefix_lengths(timeline.withdrawals, *interval)
        if freeze := timeline.freezes.get(self.query.freeze):
            interval = freeze.start, freeze.end
        self.candidates: dict[Selection | Refusal, list[tuple[int, int]]] = {}
        commit_counts = find_prefix_lengths(timeline.commits, *interval)
        for counts in itertools.product(commit_counts, self.withdrawal_counts):
            state = timeline.get_state(*counts)
            selection = resolve_selection(self.query, state, record.input_directory)
            self.candidates.setdefault(selection, []).append(counts)

    def check_read(self) -> ReadResult:
        outputs = [self.record.read_output(name) for name in self.operation.output_names]
        if self.query.shard_count and not all(map(find_shard_digests, outputs)):
            return ReadResult("shards", "a shard has no snapshot digest")
        try:
            groups = itertools.groupby(outputs, find_shard_digests)
            tables = [parse_answer(self.query, list(texts)) for _, texts in groups]
        except (ValueError, LookupError) as error:
            return ReadResult("P4", f"malformed output: {error!r}")
        if self.operation.exit_code != 0:
            if self.query.command in SAMPLE_SUMS and any(table.rows for table in tables):
                return ReadResult("P4", "a failed query has returned sums")
            tables = [] if self.query.command in (*LISTINGS, *SAMPLE_SUMS) else tables
            return self.check_partial_answers(tables) or self.check_failure()
        if len(tables) > 1:
            if len(self.candidates) == 1:
                return ReadResult("shards", "the snapshot digests differ without a withdrawal")
            return self.check_partial_answers(tables) or ReadResult("mismatched-shards")
        if self.query.command == "freeze list":
            return self.check_freeze_listing({name for name, _ in tables[0].rows})
        return self.check_answer(tables[0])

    def compute_expected_answer(self, actual: Table, selection: Selection) -> Table:
        """Also sorts `actual` where the order is open. Raises RefusalError."""
        expected = compute_answer(self.query, selection, self.operation.exit_code != 0)
        if not self.is_ordered and self.query.command not in SAMPLE_SUMS:
            for table in (actual, expected):
                sort_within_positions(table)
        return expected

    def check_partial_answers(self, tables: list[Table]) -> ReadResult | None:
        """Each table must have the rows of one state, from where the one before it has ended."""
        # Where the tables so far may have ended, and after how many withdrawals.
        ends = {(FIRST_BOUNDARY, -1)}
        for actual in tables:
            is_truncated = self.operation.exit_code != 0 and actual is tables[-1]
            starts, ends, differences = ends, set[tuple[Boundary, int]](), []
            for candidate, states in self.candidates.items():
                if isinstance(candidate, Refusal):
                    continue
                try:
                    expected = self.compute_expected_answer(actual, candidate)
                except RefusalError:
                    continue
                for start, earlier_count in starts:
                    end = match_consecutive_rows(
                        actual, expected, start, is_truncated, self.is_ordered
                    )
                    if isinstance(end, str):
                        differences.append(f"state={states[0]}: {end}")
                    else:
                        ends |= {(end, count) for _, count in states if count > earlier_count}
            if not ends:
                return ReadResult("P4", f"partial output of no state: {differences[:3]}")
        if self.operation.exit_code == 0 and all(end.high < math.inf for end, _ in ends):
            return ReadResult("P4", "the last shard lacks rows")
        return None

    def is_affected_by_withdrawal(self) -> bool:
        """Whether a withdrawal during the read has removed something that it returns."""
        dependencies = {
            state: set() if isinstance(c, Refusal) else list_dependencies(self.query, c)
            for c, states in self.candidates.items()
            for state in states
        }
        return any(
            names - dependencies.get((commit_count, withdrawal_count + 1), names)
            for (commit_count, withdrawal_count), names in dependencies.items()
        )

    def check_failure(self) -> ReadResult:
        """Only a documented cause that holds in a possible state excuses a failure."""
        stderr = self.operation.stderr
        if self.operation.exit_code == 1:
            for candidate in self.candidates:
                if isinstance(candidate, Refusal) and any(n in stderr for n in candidate.names):
                    return ReadResult("refused")
            if self.is_key_refusal() or self.is_row_refusal():
                return ReadResult("refused")
            if self.operation.backup:
                return ReadResult("P7", f"stderr={stderr[-400:]!r}")
            if WITHDRAWAL_ERROR.search(stderr) and self.is_affected_by_withdrawal():
                return ReadResult("conflict")
            if self.query.shard_count and len(self.candidates) > 1 and "run all shards" in stderr:
                return ReadResult("mismatched-shards")
        return ReadResult("P5", f"exit_code={self.operation.exit_code} stderr={stderr[-400:]!r}")

    def is_key_refusal(self) -> bool:
        """Whether the query names a hidden INFO key or an absent field, and says so."""
        fields = set(self.query.fields)
        expected_texts: set[str] = set()
        for selection in (c for c in self.candidates if not isinstance(c, Refusal)):
            expected_texts |= fields.difference(*(s.batch.field_names for s in selection))
            expected_texts.update(list_hidden_key_errors(self.query, selection))
        return any(text in self.operation.stderr for text in expected_texts)

    def is_mask_refusal(self, selection: Selection) -> bool:
        """Whether a cell of the answer needs a call of the record that the error names."""
        match = MASK_ERROR.search(self.operation.stderr)
        if not match:
            return False
        batch_name, field_name, contig, position = match.groups()
        if not {"GQ": self.query.min_gq, "DP": self.query.min_dp}.get(field_name):
            return False
        rows = list_rows(replace(self.query, force_variants=True), selection)
        for row, (index, selected) in itertools.product(rows, enumerate(selection)):
            if (selected.state.name, row.span.contig) != (batch_name, contig):
                continue
            try:
                list_cells(row, index, selected, self.query)
            except AbsentFieldError as error:
                record = error.record
                if record.position == int(position) and field_name not in record.field_names:
                    return True
        return False

    def is_row_refusal(self) -> bool:
        """Whether a variant is in no batch, a mask lacks its field, or a row lacks calls."""
        selections = [c for c in self.candidates if not isinstance(c, Refusal)]
        if MASK_ERROR.search(self.operation.stderr):
            return any(map(self.is_mask_refusal, selections))
        if "--absent-mask-field keep" in self.operation.stderr:
            return False
        refusals = (find_refusal(self.query, selection) for selection in selections)
        return any(error and str(error) in self.operation.stderr for error in refusals)

    def check_freeze_listing(self, names: set[str]) -> ReadResult:
        freezes, (start, end) = self.timeline.freezes, self.snapshot_interval
        required = {name for name in freezes if freezes[name].end < start}
        allowed = {name for name in freezes if freezes[name].start < end}
        if required <= names <= allowed:
            return ReadResult("exact")
        return ReadResult("freeze", f"absent={required - names} unexpected={names - allowed}")

    def check_answer(self, actual: Table) -> ReadResult:
        result = ReadResult("exact")
        result.value_count = len(actual.rows) * max(1, len(actual.columns))
        differences = []
        for candidate, states in self.candidates.items():
            if isinstance(candidate, Refusal):
                continue
            if self.query.command == "view" and (
                list_view_columns(self.query, candidate) != actual.columns
            ):
                continue
            if errors := list_hidden_key_errors(self.query, candidate):
                differences.append(f"state={states[0]}: no refusal of the {errors[0]}")
                continue
            try:
                expected = self.compute_expected_answer(actual, candidate)
            except RefusalError as error:
                differences.append(f"state={states[0]}: no refusal with the text {str(error)!r}")
                continue
            if difference := find_difference(actual, expected):
                differences.append(f"state={states[0]}: {difference}")
            else:
                result.states += states
        if result.states:
            return result
        return self.check_sample_set(actual) or ReadResult(
            "P4", "; ".join(differences[:3]) or "no possible state has these samples in this order"
        )

    def check_sample_set(self, actual: Table) -> ReadResult | None:
        """Names the promise that a wrong answer breaks, where its samples show that."""
        if self.query.command not in ("view", "samples"):
            return None
        is_view = self.query.command == "view"
        names = set(actual.columns if is_view else (name for name, _ in actual.rows))
        input_ids = set(map(get_input_id, names))
        for effect in self.timeline.withdrawals[: self.withdrawal_counts[0]]:
            change = effect.change
            if names & set(change.samples) or (not change.samples and change.input_id in input_ids):
                return ReadResult("withdrawal", f"returned a sample of {change}")
        selections = [c for c in self.candidates if not isinstance(c, Refusal)]
        possible_ids = [{s.state.input_id for s in c if s.sample_indexes} for c in selections]
        if possible_ids and (absent := set.intersection(*possible_ids) - input_ids):
            return ReadResult("P1/P3", f"lacks the acknowledged input_ids={sorted(absent)}")
        returned_ids = {get_input_id(name) for name in names if "_" in name} - {"N"}
        if extra := returned_ids.difference(*possible_ids):
            return ReadResult("P2", f"has the uncommitted input_ids={sorted(extra)}")
        return None
