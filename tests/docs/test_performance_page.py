"""The generator of docs/performance.md, and the tool that condenses its inputs."""

import dataclasses
import gzip
import json
from pathlib import Path

import pytest
from condense_results import condense_files, format_json
from load_records import LoadResult, QueryRecord
from performance_page.measurement import Measurement
from performance_page.rendering import RESULTS_DIRECTORY, render_files

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


def make_record(query_class: str, seconds: float) -> QueryRecord:
    zeros = {field.name: 0 for field in dataclasses.fields(QueryRecord)}
    values = {"query_class": query_class, "seconds": seconds, "slowest_machine": "host-7"}
    return QueryRecord(**zeros | values | {"error": ""})


def write_run(path: Path, figures: dict, records=(), errors=()) -> Path:
    host_result = dataclasses.asdict(LoadResult(list(records), 0, 10, 1))
    content = {
        "arguments": {"seed": 1, "config": "/home/ada/client.toml", "leader": "host-7:7300"},
        "errors": list(errors),
        "figures": figures,
        "loads": {name: [host_result] for name in figures if records},
    }
    path.write_bytes(gzip.compress(json.dumps(content).encode()))
    return path


def test_page_and_plots_are_current():
    for name, text in render_files(RESULTS_DIRECTORY).items():
        assert (DOCS_DIRECTORY / name).read_text() == text, "run `make docs`"


def test_repeats_and_rare_classes_are_pooled_without_local_names(tmp_path):
    first_records = [make_record("genome/all", 1), make_record("exons/gt", 2)]
    second_records = [make_record("genome-subset/gt", 3)]
    paths = [
        write_run(tmp_path / "a1-new.json.gz", {"load": {"rate": 5}}, first_records),
        write_run(tmp_path / "a2-new.json.gz", {"load": {"rate": 6}}, second_records, ["host-7"]),
    ]
    text = format_json(condense_files(paths))
    assert "host-7" not in text and "/home" not in text
    content = json.loads(text)
    assert content["errors"] == ["a-new: error_count=1"]
    load = content["figures"]["a"]["new"]["load"]
    assert load["rate"] == [5, 6]
    assert list(load["pooled"]) == ["all", "exons/gt", "rare-classes"]
    assert load["pooled"]["rare-classes"] == {
        "query_count": 2,
        "p50_seconds": 1,
        "p99_seconds": 3,
        "repeat_p99_seconds": [1, 3],
    }


def test_single_run_has_no_labels(tmp_path):
    path = write_run(tmp_path / "node.json.gz", {"node": {"rate": 5, "seconds": [1, 2]}})
    assert condense_files([path]) == {
        "arguments": {"seed": 1},
        "errors": [],
        "figures": {"node": {"rate": [5], "seconds": [1, 2]}, "error_count": [0]},
    }
    with pytest.raises(ValueError, match="node.json.gz"):
        condense_files([path, write_run(tmp_path / "node-old.json.gz", {})])


@pytest.mark.parametrize(
    ("rates", "expected_cell"),
    [([25, 21, 19], "2.1 (1.9–2.5)"), ([19.99], "**2**"), ([], "not measured")],
)
def test_page_compares_with_the_target(tmp_path, rates, expected_cell):
    runs = [("-old", 10), *((f"{index}-new", rate) for index, rate in enumerate(rates))]
    paths = [
        write_run(
            tmp_path / f"capacity-uncapped{suffix}.json.gz",
            {"capacity": {"queries_per_second": rate}},
        )
        for suffix, rate in runs
    ]
    (tmp_path / "400-servers.json").write_text(format_json(condense_files(paths)))
    page = render_files(tmp_path)["performance.md"]
    assert f"| ≥ 2 | {expected_cell} | `runner capacity` |" in page


def test_equally_many_repeats_are_paired():
    assert (Measurement((2, 9)) / Measurement((1, 3))).values == (2, 3)
    assert (Measurement((6,)) / Measurement((1, 3))).values == (6, 2)
