"""The fault tests repeat no failed step and exempt no bug. These checks read their source."""

import ast
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def read_source(path, function_name=None):
    text = (ROOT / "tests" / path).read_text()
    if function_name is None:
        return text
    (function,) = (
        node for node in ast.parse(text).body if getattr(node, "name", "") == function_name
    )
    return ast.get_source_segment(text, function)


def test_promise_check_has_the_same_faults_on_seven_machines():
    """Regression test for T10. The smallest cluster had no machine down until its repair."""
    assert "machine_count > 7" not in read_source("promises/faults.py")


def test_fault_tests_repeat_no_failed_step():
    """Regression test for T11."""
    repetitions = {
        "fault/test_part_faults.py": "UNBUILT_CHUNK_ERROR",
        "cluster/test_sparse_calls.py": "wait_until(is_within_limit",
        "fault/test_record_quorum.py": "wait_until(lambda: REMEDY in read_error(",
        "fault/test_cold_starts.py": 'while try_command(cluster, "view").returncode != 0',
    }
    assert [path for path, text in repetitions.items() if text in read_source(path)] == []


def test_tests_run_no_remedy_for_the_system():
    """Regression test for T12. Tests ran an operator's command where they required none."""
    remedies = [
        ("fault/test_erasure_progress.py", "test_erasure_without_spare_machine", '"restripe"'),
        (
            "cluster/test_repeated_acknowledgment.py",
            "test_unreadable_stripe_does_not_prevent_the_ingest_of_another_batch",
            "accept-damage",
        ),
    ]
    assert [name for path, name, text in remedies if text in read_source(path, name)] == []


@pytest.mark.xfail(reason="T7", raises=AssertionError, strict=True)
def test_no_test_bounds_a_duration_by_seconds():
    """Regression test for T7. A stall of 5 to 8 s fails these tests."""
    bounds = [
        ("fault/test_ingest_acknowledgment.py", "test_repeated_part_extends_expiry", "time.sleep("),
        (
            "python/test_process_events.py",
            "test_cancelled_arrow_reader_releases_gil",
            "MAX_STALL_SECONDS",
        ),
    ]
    assert [name for path, name, text in bounds if text in read_source(path, name)] == []
