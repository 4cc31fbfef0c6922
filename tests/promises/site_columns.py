"""The reference model of docs/reference/querying.md, "Site columns", and the hidden INFO keys."""

from dataclasses import replace

from promises.batches import Record
from promises.queries import Query
from promises.rows import MatrixRow
from promises.selection import SelectedBatch, Selection
from promises.tables import TALLY_KEYS, format_site_columns


def get_key(entry: str) -> str:
    return entry.partition("=")[0]


def is_key_visible(key: str, selected: SelectedBatch) -> bool:
    kept_keys = (*TALLY_KEYS, "END", selected.state.kept_info_key)
    return not selected.state.withdrawn_samples or key in kept_keys


def list_visible_info(record: Record, selected: SelectedBatch) -> list[str]:
    return [entry for entry in record.info if is_key_visible(get_key(entry), selected)]


def index_first_values(info: list[str]) -> dict[str, str]:
    """Of a key that a record repeats, the first value counts."""
    return {get_key(entry): entry for entry in reversed(info)}


def merge_leading_columns(row: MatrixRow, records: list[Record]) -> list[str]:
    """`records` are those of the batches with a selected sample."""
    identifiers = {record.identifier for record, _ in row.sources.values()} - {"."}
    qualities = [record.quality for record in records if record.quality != "."]
    filter_names = {record.filter_name for record in records} | {"."}
    return [
        ";".join(identifiers) or ".",
        max(qualities, key=int, default="."),
        next(name for name in ("LowQual", "PASS", ".") if name in filter_names),
    ]


def compute_site_columns(
    row: MatrixRow, selection: Selection, query: Query, tallies: dict[str, str]
) -> list[str]:
    """`tallies` has those of TALLY_KEYS that are defined for the selected samples."""
    sources = {i: s for i, s in row.sources.items() if i not in row.hidden_batch_indexes}
    row = replace(row, sources=sources)
    records = {i: record for i, (record, _) in row.sources.items() if selection[i].sample_indexes}
    infos = [list_visible_info(record, selection[i]) for i, record in records.items()]
    infos = infos or [[f"END={row.span.end}"] * row.is_block]
    info = infos[0]
    is_recomputed = query.form == "split" or query.min_gq or query.min_dp or query.bounds
    if len(selection) == 1 and not is_recomputed:
        keys = [*map(get_key, info), *(query.info_keys or [])]
        tallies = {key: tallies[key] for key in keys if key in tallies}
    else:
        first, *others = map(index_first_values, infos)
        info = [entry for key, entry in first.items() if all(o.get(key) == entry for o in others)]
    if query.output in ("read", "scan"):
        info = list(index_first_values(info).values())
    info = [entry for entry in info if get_key(entry) not in TALLY_KEYS]
    info += [f"{key}={value}" for key, value in tallies.items()]
    if query.info_keys is not None:
        info = [entry for entry in info if get_key(entry) in (*query.info_keys, "END")]
    return format_site_columns(merge_leading_columns(row, list(records.values())), info)
