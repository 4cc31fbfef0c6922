"""Checks that a freeze has the batches of the moment of its creation, and keeps them."""

from collections import defaultdict
from collections.abc import Iterator

from history.operations import Operation
from history.timeline import Timeline, Violation


def list_observations(timeline: Timeline) -> Iterator[tuple[Operation, str, list[str]]]:
    """Yields each operation that showed a freeze, the freeze's name and its batch names."""
    matrix, select = timeline.matrix, timeline.history.select_operations
    for listing in select("list_freezes", only_succeeded=True):
        for name, batch_names in listing.listed_freezes.items():
            yield listing, name, batch_names
    for scan in select("scan", only_succeeded=True):
        if scan.freeze_name and not scan.sample_names:
            indexes = {matrix.parse_sample_name(name)[0] for name in scan.returned_samples}
            yield scan, scan.freeze_name, [*map(matrix.get_batch_name, sorted(indexes))]


def check_freezes(timeline: Timeline) -> Iterator[Violation]:
    # For each freeze, the numbers of batches that each of its operations permits.
    constraints: dict[str, list[set[int]]] = defaultdict(list)
    for creation in timeline.history.select_operations("create_freeze", only_succeeded=True):
        batch_counts = timeline.list_batch_counts(creation.start_time, creation.end_time)
        constraints[creation.freeze_name].append(set(batch_counts))
    for operation, name, batch_names in list_observations(timeline):
        constraints[name].append({len(batch_names)})
        if timeline.freezes.submitted[name] > operation.end_time:
            yield Violation("freeze", f"freeze={name} was shown before its creation")
        if batch_names != [*map(timeline.matrix.get_batch_name, range(len(batch_names)))]:
            yield Violation("freeze", f"freeze={name} has batches={batch_names}")
    for name, permitted_counts in constraints.items():
        if not set.intersection(*permitted_counts):
            distinct_counts = sorted({tuple(sorted(counts)) for counts in permitted_counts})
            yield Violation("freeze", f"freeze={name} has changed: batch_counts={distinct_counts}")


def check_freeze_listing(timeline: Timeline, listing: Operation) -> Iterator[Violation]:
    for name, time in timeline.freezes.acknowledged.items():
        if listing.succeeded and time < listing.start_time and name not in listing.listed_freezes:
            yield Violation("freeze", f"lacks the acknowledged freeze={name}")
