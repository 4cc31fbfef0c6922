"""Resolves a query's names in one state of the store."""

from dataclasses import dataclass
from pathlib import Path

from promises.batches import Batch, Record, apply_withdrawals, load_batch
from promises.queries import Query
from promises.timeline import BatchState


@dataclass(frozen=True)
class SelectedBatch:
    state: BatchState
    batch: Batch
    sample_indexes: tuple[int, ...]

    def list_sample_names(self) -> list[str]:
        return [self.batch.sample_names[index] for index in self.sample_indexes]

    def is_hidden(self, record: Record) -> bool:
        """Whether `record` only serves the rows of other records."""
        return record.is_private and self.state.unlisted != "missing"


@dataclass(frozen=True)
class Refusal:
    """The documents require an error, whose message has one of `names`."""

    names: tuple[str, ...]


class RefusalError(Exception):
    """The query must fail here, with a message that contains this error's."""


# A batch without `sample_indexes` contributes only its rows.
Selection = tuple[SelectedBatch, ...]


def resolve_selection(
    query: Query, states: list[BatchState], input_directory: Path
) -> Selection | Refusal:
    if unknown_batches := set(query.batches) - {state.name for state in states}:
        return Refusal(tuple(sorted(unknown_batches)))
    selection = []
    requested_samples = set(query.samples)
    for state in states:
        batch = apply_withdrawals(
            load_batch(input_directory / state.input_id), state.withdrawn_samples
        )
        indexes = tuple(
            index
            for index, name in enumerate(batch.sample_names)
            if name not in state.withdrawn_samples
            and (not query.samples or name in requested_samples)
            and (not query.batches or state.name in query.batches)
        )
        if indexes or query.has_all_sites():
            selection.append(SelectedBatch(state, batch, indexes))
    if unknown := requested_samples.difference(*(s.list_sample_names() for s in selection)):
        return Refusal(tuple(sorted(unknown)))
    return tuple(selection)
