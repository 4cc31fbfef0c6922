"""Evaluates the alert rules on metrics."""

import json
from collections.abc import Mapping
from pathlib import Path

from harness.commands import REPOSITORY_DIRECTORY, run_program

ALERT_RULES = REPOSITORY_DIRECTORY / "deploy/prometheus/alerts.yml"


def check_alerts(
    samples: Mapping[str, float | str], expected_counts: Mapping[str, int], directory: Path
) -> None:
    """Raises RuntimeError unless 13 hours of `samples` fire each alert that many times.

    A sample is a constant, or has a value per minute in promtool's notation.
    """
    series = [
        {"series": name, "values": value if isinstance(value, str) else f"{value:f}+0x800"}
        for name, value in samples.items()
        if "_bucket" not in name
    ]
    checks = [
        {
            "expr": f'count(ALERTS{{alertname="{name}",alertstate="firing"}}) or vector(0)',
            "eval_time": "13h",
            "exp_samples": [{"labels": "{}", "value": count}],
        }
        for name, count in expected_counts.items()
    ]
    suite = {
        "rule_files": [str(ALERT_RULES)],
        "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": checks}],
    }
    (directory / "suite.yml").write_text(json.dumps(suite))
    run_program("promtool", "test", "rules", directory / "suite.yml")
