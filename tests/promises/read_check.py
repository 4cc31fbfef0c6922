"""Checks one read against every state of the store that it may have seen."""

import itertools
import re
from dataclasses import dataclass, field, replace

from promises.answers import UndefinedFrequencyError, compute_answer, list_view_columns
from promises.comparison import find_difference, find_value_outside, sort_within_positions
from promises.operations import Change, Operation, RecordDirectory
from promises.queries import Query
from promises.selection import Refusal, SelectedBatch, Selection, resolve_selection
from promises.site_columns import is_key_visible
from promises.tables import Table, parse_answer
from promises.timeline import Effect, Timeline, find_prefix_lengths, get_input_id

WITHDRAWAL_WARNING = re.compile("warning.*withdrawn", re.IGNORECASE)


@dataclass
class ReadResult:
    outcome: str  # exact, overtaken, refused or mismatched-shards; or the broken promise.
    violation: str = ""
    # The numbers of commits and of withdrawals in each state that explains the answer.
    states: list[tuple[int, int]] = field(default_factory=list)
    value_count: int = 0


def apply_withdrawal(selected: SelectedBatch, change: Change, loses_sites: bool) -> SelectedBatch:
    if selected.state.input_id != change.input_id:
        return selected
    if loses_sites and change.kind == "withdraw-batch":
        return replace(selected, erased_samples=frozenset(), has_lost_sites=True)
    names = selected.erased_samples.union(change.samples or selected.batch.sample_names)
    # With --keep-info, the erasure also removes the other INFO keys.
    state = replace(selected.state, withdrawn_samples=names, kept_info_key=change.keep_info)
    return replace(
        selected, erased_samples=names, state=state if change.keep_info else selected.state
    )


def apply_running_withdrawals(selection: Selection, effects: list[Effect]) -> list[Selection]:
    """Returns `selection`, and the same after each of `effects` with and without site lists.

    A batch may lose its site list before an earlier withdrawal of samples has had any effect.
    """
    selections = [selection]
    batch_effects = [effect for effect in effects if effect.change.kind == "withdraw-batch"]
    for sequence, loses_sites in ((effects, False), (effects, True), (batch_effects, True)):
        current = selection
        for effect in sequence:
            current = tuple(apply_withdrawal(s, effect.change, loses_sites) for s in current)
            selections.append(current)
    return list(dict.fromkeys(selections))


class ReadCheck:
    def __init__(self, record: RecordDirectory, timeline: Timeline, operation: Operation) -> None:
        assert operation.query
        self.record, self.timeline, self.operation = record, timeline, operation
        self.query: Query = operation.query
        interval = operation.start, operation.end
        self.withdrawal_counts = find_prefix_lengths(timeline.withdrawals, *interval)
        if freeze := timeline.freezes.get(self.query.freeze):
            interval = freeze.start, freeze.end
        self.candidates: dict[Selection | Refusal, list[tuple[int, int]]] = {}
        commit_counts = find_prefix_lengths(timeline.commits, *interval)
        for counts in itertools.product(commit_counts, self.withdrawal_counts):
            state = timeline.get_state(*counts)
            selection = resolve_selection(self.query, state, record.input_directory)
            self.candidates.setdefault(selection, []).append(counts)

    def list_running_withdrawals(self, withdrawal_count: int) -> list[Effect]:
        return self.timeline.withdrawals[withdrawal_count : self.withdrawal_counts[-1]]

    def check_read(self) -> ReadResult:
        if self.operation.exit_code != 0:
            return self.check_failure()
        outputs = [self.record.read_output(name) for name in self.operation.output_names]
        if self.query.shard_count:
            digests = [re.findall("##fidelis_snapshot_digest=(.+)", text) for text in outputs]
            if not all(digests) or (digests.count(digests[0]) < len(digests)):
                if all(digests) and len(self.candidates) > 1:
                    return ReadResult("mismatched-shards")
                return ReadResult("shards", f"digests={digests} without a withdrawal")
        try:
            actual = parse_answer(self.query, outputs)
        except (ValueError, LookupError) as error:
            return ReadResult("P4", f"malformed output: {error!r}")
        if self.query.command == "freeze list":
            return self.check_freeze_listing({name for name, _ in actual.rows})
        return self.check_answer(actual)

    def check_failure(self) -> ReadResult:
        """Only a name that is unknown in a possible state excuses a failure."""
        stderr = self.operation.stderr
        if self.operation.exit_code == 1:
            for candidate in self.candidates:
                if isinstance(candidate, Refusal) and any(n in stderr for n in candidate.names):
                    return ReadResult("refused")
            is_overtaken = len(self.withdrawal_counts) > 1 and "withdrawn" in stderr
            if is_overtaken and any(isinstance(c, Refusal) or not c for c in self.candidates):
                return ReadResult("refused")
            if self.query.shard_count and len(self.candidates) > 1 and "run all shards" in stderr:
                return ReadResult("mismatched-shards")
            if self.is_key_refusal() or self.is_frequency_refusal():
                return ReadResult("refused")
        return ReadResult("P5", f"exit_code={self.operation.exit_code} stderr={stderr[-400:]!r}")

    def is_key_refusal(self) -> bool:
        """Whether the query needs a FORMAT or INFO key that no selected batch has, and says so."""
        masks = {"GQ": self.query.min_gq, "DP": self.query.min_dp}
        fields = {*self.query.fields, *(name for name, minimum in masks.items() if minimum)}
        absent_keys: set[str] = set()
        for selection in (c for c in self.candidates if not isinstance(c, Refusal)):
            absent_keys |= fields.difference(*(s.batch.field_names for s in selection))
            keys = self.query.info_keys or []
            absent_keys |= {k for k in keys if not any(is_key_visible(k, s) for s in selection)}
        return any(key in self.operation.stderr for key in absent_keys)

    def is_frequency_refusal(self) -> bool:
        for candidate in self.candidates:
            try:
                if self.query.max_af and not isinstance(candidate, Refusal):
                    compute_answer(self.query, candidate)
            except UndefinedFrequencyError as error:
                if f"{error}," in self.operation.stderr:
                    return True
        return False

    def check_freeze_listing(self, names: set[str]) -> ReadResult:
        freezes = self.timeline.freezes
        required = {name for name in freezes if freezes[name].end < self.operation.start}
        allowed = {name for name in freezes if freezes[name].start < self.operation.end}
        if required <= names <= allowed:
            return ReadResult("exact")
        return ReadResult("freeze", f"absent={required - names} unexpected={names - allowed}")

    def check_answer(self, actual: Table) -> ReadResult:
        is_overtaken = bool(WITHDRAWAL_WARNING.search(self.operation.stderr))
        result = ReadResult("overtaken" if is_overtaken else "exact")
        result.value_count = len(actual.rows) * max(1, len(actual.columns))
        differences = []
        for candidate, states in self.candidates.items():
            if isinstance(candidate, Refusal):
                continue
            if self.query.command == "view" and (
                list_view_columns(self.query, candidate) != actual.columns
            ):
                continue
            effects = self.list_running_withdrawals(states[0][1]) if is_overtaken else []
            selections = apply_running_withdrawals(candidate, effects)
            try:
                answers = [compute_answer(self.query, selection) for selection in selections]
            except UndefinedFrequencyError as error:
                differences.append(f"state={states[0]}: no refusal of the undefined AF at {error}")
                continue
            if self.query.form == "merge" or self.query.apply_filters:
                for table in (actual, *answers):
                    sort_within_positions(table)
            difference = find_difference(actual, answers[0])
            if difference and len(answers) > 1 and not self.query.samples:
                difference = find_value_outside(actual, answers)
            if difference:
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
        possible_ids = [{s.state.input_id for s in selection} for selection in selections]
        if possible_ids and (absent := set.intersection(*possible_ids) - input_ids):
            return ReadResult("P1/P3", f"lacks the acknowledged input_ids={sorted(absent)}")
        returned_ids = {get_input_id(name) for name in names if "_" in name} - {"N"}
        if extra := returned_ids.difference(*possible_ids):
            return ReadResult("P2", f"has the uncommitted input_ids={sorted(extra)}")
        return None
