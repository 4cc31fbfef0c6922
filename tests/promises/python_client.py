"""Runs queries through one long-lived client of the Python package, and records them as text."""

import itertools
import json
import math
import tempfile
import time
import warnings
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import fidelis
from promises.client import RecordingClient, write_weights
from promises.operations import Operation
from promises.queries import SAMPLE_SUMS, Query
from promises.tables import SUM_COLUMNS

INFO_KEYS = ("AC", "AN", "AF", "N_UNLISTED", "DP", "CSQ", "NOTE", "DB", "END")


def format_value(value: object) -> str:
    if isinstance(value, list):
        return ",".join(map(format_value, value)) or "."
    return "." if value is None else str(value)


def format_integers(values: int | list[int], separator: str = ",") -> str:
    """-1 is a missing value, and -2 is padding."""
    vector = values if isinstance(values, list) else [values]
    return separator.join("." if value == -1 else str(value) for value in vector if value != -2)


def format_info(arrays: Any, index: int) -> Iterator[str]:
    for key in (key for key in INFO_KEYS if f"variant_{key}" in arrays):
        value = arrays[f"variant_{key}"][index]
        if key == "DB":
            yield from [key] * bool(value)
            continue
        if key == "AF":
            text = ",".join(str(number) for number in value.tolist() if not math.isnan(number))
        else:
            text = value if isinstance(value, str) else format_integers(value.tolist())
        if text.strip(".,"):
            yield f"{key}={text}"


def format_arrays(arrays: Any, field_names: list[str]) -> Iterator[str]:
    yield "\t".join(["#CHROM", *"." * 8, *arrays["sample_id"]])
    names = [name for name in field_names[1:] if f"call_{name}" in arrays]
    for index, position in enumerate(arrays["variant_position"]):
        ref, *alts = (allele for allele in arrays["variant_allele"][index] if allele)
        calls = arrays["call_genotype"][index].tolist()
        separators = [
            "/|"[is_phased] for is_phased in arrays["call_genotype_phased"][index].tolist()
        ]
        columns = [list(map(format_integers, calls, separators))]
        columns += [list(map(format_integers, arrays[f"call_{n}"][index].tolist())) for n in names]
        contig = arrays["contig_id"][arrays["variant_contig"][index]]
        quality = float(arrays["variant_quality"][index])
        site = [
            *(contig, str(position), arrays["variant_id"][index], ref, ",".join(alts)),
            "." if math.isnan(quality) else f"{quality:g}",
            ";".join(arrays["filter_id"][arrays["variant_filter"][index]]) or ".",
            ";".join(format_info(arrays, index)) or ".",
            ":".join(["GT", *names]),
        ]
        yield "\t".join([*site, *map(":".join, zip(*columns, strict=True))])


def run_query(client: fidelis.Client, query: Query) -> Iterator[Any]:
    """Yields blocks of arrays, or Arrow tables and record batches."""
    options: dict[str, Any] = {
        "regions": query.regions,
        "samples": query.samples,
        "batches": query.batches,
        "freeze": query.freeze,
        "fields": query.fields,
        "unlisted": query.unlisted,
        "apply_filters": query.apply_filters,
        "min_gq": query.min_gq,
        "min_dp": query.min_dp,
        "absent_mask_field": query.absent_mask_field,
        **{
            name.replace("-", "_"): text if ":" in text else json.loads(text)
            for name, text in query.bounds.items()
        },
        "variants": query.variants * (query.command != "score"),
        "force_variants": query.force_variants,
        "all_sites": query.all_sites,
        "non_reference": query.non_reference,
        "merge_alleles": query.form == "merge",
        "split_alleles": query.form == "split" and query.command == "view",
    }
    options = {name: value for name, value in options.items() if value}
    if query.info_keys is not None:
        options["info"] = query.info_keys or False
    if query.command in SAMPLE_SUMS:
        with tempfile.TemporaryDirectory() as directory:
            if query.command == "score":
                yield client.score(write_weights(query, Path(directory)), **options)
            else:
                yield client.count_samples(**options)
        return
    if query.command != "view":
        is_count = query.command == "count"
        reader = (
            client.scan_counts(carriers=True, **options) if is_count else client.calls(**options)
        )
        yield reader.schema.empty_table()
        yield from reader
        return
    blocks = client.scan(**options) if query.output == "scan" else iter([])
    # A scan without rows has no block, and so names no samples.
    yield next(blocks, None) or client.read(**options)
    yield from blocks


def format_result(query: Query, blocks: list[Any]) -> str:
    if query.command == "view":
        lines = [line for arrays in blocks for line in format_arrays(arrays, query.list_fields())]
        return "\n".join(lines)
    if query.command in SAMPLE_SUMS:
        names = ["SAMPLE", *SUM_COLUMNS[query.command]]
        values = zip(*(blocks[0][name].tolist() for name in names), strict=True)
        return "#" + "\n".join("\t".join(map(format_value, row)) for row in (names, *values))
    records = (record for block in blocks for record in block.to_pylist())
    rows = ("\t".join(map(format_value, record.values())) for record in records)
    return "\n".join(itertools.chain(["#" + "\t".join(blocks[0].column_names)], rows))


class PythonClient:
    def __init__(self, recorder: RecordingClient) -> None:
        self.record = recorder.record
        self.client = fidelis.connect(recorder.cluster.config_path, thread_count=2)

    def run_read(self, query: Query) -> None:
        arguments = ["python", query.output, *query.format_arguments()]
        operation = Operation(time.monotonic(), 0, arguments, 0, "", query=query)
        blocks: list[Any] = []
        with warnings.catch_warnings(record=True) as caught_warnings:
            warnings.simplefilter("always")
            try:
                for block in run_query(self.client, query):
                    blocks.append(block)  # noqa: PERF402
            except fidelis.FidelisError as error:
                operation.exit_code, operation.stderr = 1, f"{error!r}\n"
            operation.end = time.monotonic()
        operation.stderr += "".join(f"warning: {item.message}\n" for item in caught_warnings)
        if blocks:
            operation.output_names = [self.record.write_output(format_result(query, blocks))]
        self.record.append_operation(operation)
