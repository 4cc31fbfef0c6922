"""Condenses JSON outputs of the benchmarks into one file for bench/results/.

An input is named LABEL-VERSION.json or LABEL-VERSION.json.gz. VERSION is `old` for a past release
and `new` for this checkout, and digits at the end of LABEL distinguish repeats. The output has

    figures[LABEL][VERSION][measurement][figure] = [the value of each repeat]

A single input with any other name gives figures[measurement][figure].

For a load of queries the output also has `pooled`: the latencies of all repeats' queries by
class, where the classes under 5% of the mix count as one. Paths, addresses and error messages are
left out.
"""

import argparse
import collections
import gzip
import json
import re
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

from load_records import LoadResult, QueryRecord
from loaded_store import QUERY_MIX
from scenarios.report import Figures, summarize_queries

FILE_NAME = re.compile(r"(?P<label>.+?)\d*-(?P<version>old|new)\.json(\.gz)?")
MIN_CLASS_SHARE = 0.05
RARE_CLASSES_NAME = "rare-classes"
CLASS_FIGURES = ("query_count", "p50_seconds", "p99_seconds", "read_amplification")
# Arguments that describe the measuring machines.
LOCAL_ARGUMENT = re.compile(
    r"config|.*directory|fault_time|leader|output|programs|python|release.*|store"
)
SIGNIFICANT_DIGITS = 4


def list_rare_classes() -> set[str]:
    weights = {name: int(weight) for name, weight in re.findall(r"([^,]+)=(\d+)", QUERY_MIX)}
    min_weight = MIN_CLASS_SHARE * sum(weights.values())
    return {name for name, weight in weights.items() if weight < min_weight}


def summarize_pooled_classes(results: Iterable[LoadResult]) -> Figures:
    rare_classes = list_rare_classes()
    groups: dict[str, list[QueryRecord]] = collections.defaultdict(list)
    for result in results:
        for name, records in result.group_by_class().items():
            groups[RARE_CLASSES_NAME if name in rare_classes else name] += records
    summaries = {name: summarize_queries(records) for name, records in groups.items() if records}
    return {
        name: {key: summary[key] for key in CLASS_FIGURES if key in summary}
        for name, summary in sorted(summaries.items())
    }


def merge_repeats(repeats: Sequence[Mapping[str, Any]]) -> Figures:
    """Replaces each number by the list of its values in `repeats`, and concatenates lists."""
    figures: Figures = {}
    for key in dict.fromkeys(key for repeat in repeats for key in repeat):
        values = [repeat[key] for repeat in repeats if key in repeat]
        if isinstance(values[0], dict):
            figures[key] = merge_repeats(values)
        elif isinstance(values[0], list):
            figures[key] = [element for value in values for element in value]
        else:
            figures[key] = values
    return figures


def condense_runs(runs: Sequence[Mapping[str, Any]]) -> Figures:
    """`runs` are the repeats of one label and version."""
    figures = merge_repeats([run["figures"] for run in runs])
    for name, measurement in figures.items():
        measurement.pop("classes", None)
        results = [
            LoadResult.merge_results([LoadResult.parse_json(host) for host in run["loads"][name]])
            for run in runs
            if run.get("loads", {}).get(name)
        ]
        if results:
            measurement["pooled"] = summarize_pooled_classes(results)
            repeats = merge_repeats([summarize_pooled_classes([result]) for result in results])
            for class_name, summary in measurement["pooled"].items():
                summary["repeat_p99_seconds"] = repeats[class_name]["p99_seconds"]
    return {**figures, "error_count": [len(run["errors"]) for run in runs]}


def select_arguments(run: Mapping[str, Any]) -> dict[str, Any]:
    arguments = run["arguments"]
    return {key: value for key, value in arguments.items() if not LOCAL_ARGUMENT.fullmatch(key)}


def condense_arguments(runs_by_label: Mapping[str, Mapping[str, Any]]) -> dict[str, Any]:
    """Returns the arguments that all labels share, and under `by_label` the others."""
    arguments = {label: select_arguments(run) for label, run in runs_by_label.items()}
    shared = {
        key: value
        for key, value in next(iter(arguments.values())).items()
        if all(other.get(key) == value for other in arguments.values())
    }
    by_label = {
        label: {key: value for key, value in values.items() if key not in shared}
        for label, values in arguments.items()
    }
    return {**shared, "by_label": by_label}


def read_run(path: Path) -> dict[str, Any]:
    content = path.read_bytes()
    return dict(json.loads(gzip.decompress(content) if path.suffix == ".gz" else content))


def condense_single_run(run: Mapping[str, Any]) -> dict[str, Any]:
    error_count = len(run["errors"])
    errors = [f"{error_count=}"] if error_count else []
    return {"arguments": select_arguments(run), "errors": errors, "figures": condense_runs([run])}


def condense_files(paths: Sequence[Path]) -> dict[str, Any]:
    """Raises ValueError if the name of one of several files does not match FILE_NAME."""
    if len(paths) == 1 and not FILE_NAME.fullmatch(paths[0].name):
        return condense_single_run(read_run(paths[0]))
    runs: dict[tuple[str, str], list[dict[str, Any]]] = collections.defaultdict(list)
    for path in sorted(paths, key=lambda path: path.name):
        if not (match := FILE_NAME.fullmatch(path.name)):
            raise ValueError(f"file name {path.name!r} does not match {FILE_NAME.pattern!r}")
        runs[match["label"], match["version"]].append(read_run(path))
    figures: Figures = collections.defaultdict(dict)
    errors = []
    for (label, version), repeats in runs.items():
        figures[label][version] = condense_runs(repeats)
        if error_count := sum(figures[label][version]["error_count"]):
            errors.append(f"{label}-{version}: {error_count=}")
    first_runs = {f"{label}-{version}": repeats[0] for (label, version), repeats in runs.items()}
    return {"arguments": condense_arguments(first_runs), "errors": errors, "figures": figures}


def format_json(content: Mapping[str, Any]) -> str:
    """Rounds the floats, and puts each list of values on one line."""
    rounded = json.loads(
        json.dumps(content), parse_float=lambda text: float(f"{float(text):.{SIGNIFICANT_DIGITS}g}")
    )
    text = json.dumps(rounded, indent=1)
    return re.sub(r"\[[^][{}]*\]", lambda match: json.dumps(json.loads(match[0])), text) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("inputs", nargs="+", type=Path, help="outputs of one cluster or machine")
    parser.add_argument("--output", type=Path, required=True, help="JSON file")
    arguments = parser.parse_args()
    arguments.output.write_text(format_json(condense_files(arguments.inputs)))


if __name__ == "__main__":
    main()
