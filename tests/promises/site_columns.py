"""The reference model of docs/querying.md, "Site columns", and of the hidden INFO keys."""

from promises.batches import Record
from promises.queries import Query
from promises.rows import MatrixRow
from promises.selection import SelectedBatch, Selection
from promises.tables import TALLY_KEYS, format_site_columns


def list_visible_info(record: Record, selected: SelectedBatch) -> list[str]:
    kept_keys = (*TALLY_KEYS, "END", selected.state.kept_info_key)
    return [
        entry
        for entry in record.info
        if not selected.state.withdrawn_samples or entry.partition("=")[0] in kept_keys
    ]


def compute_site_columns(
    row: MatrixRow, selection: Selection, query: Query, tallies: dict[str, str]
) -> list[str]:
    """`tallies` has those of TALLY_KEYS that are defined for the selected samples."""
    records = [record for record, _ in row.sources.values()]
    infos = [list_visible_info(record, selection[i]) for i, (record, _) in row.sources.items()]
    if len(selection) == 1 and query.form != "split" and not (query.min_gq or query.min_dp):
        [record], [info] = records, infos
        pairs = (entry.partition("=")[::2] for entry in info)
        info = [
            f"{key}={tallies.get(key, '.')}" if key in TALLY_KEYS else entry
            for entry, (key, _) in zip(info, pairs, strict=True)
        ]
        return format_site_columns([record.identifier, record.quality, record.filter_name], info)

    identifiers = {record.identifier for record in records} - {"."}
    qualities = [record.quality for record in records if record.quality != "."]
    filter_names = {record.filter_name for record in records}
    leading_columns = [
        ";".join(identifiers) or ".",
        max(qualities, key=int, default="."),
        next(name for name in ("LowQual", "PASS", ".") if name in filter_names),
    ]
    # Of a key that a record repeats, only the first value counts.
    entries = [{entry.partition("=")[0]: entry for entry in reversed(info)} for info in infos]
    info = [
        entry
        for key, entry in entries[0].items()
        if key not in TALLY_KEYS and all(other.get(key) == entry for other in entries)
    ]
    return format_site_columns(leading_columns, info + [f"{k}={v}" for k, v in tallies.items()])
