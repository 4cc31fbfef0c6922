"""A withdrawal from an earlier release's batches with many records that have no carrier.

tests/fixtures/write_stored_carrierless_runs.py has the records.
"""

import pytest
from test_private_variants import OPTIONS, list_positions, visit_erasure_states

from harness import REPOSITORY_DIRECTORY, run_program

ARCHIVE_PATH = REPOSITORY_DIRECTORY / "tests/fixtures/format-4/carrierless_runs_backup.tar.xz"
MAX_RUN_COUNT = 262_144
LAST_POSITION = 540_001


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("backup")
    run_program("tar", "-xf", ARCHIVE_PATH, "--no-same-owner", "-C", directory)
    cluster = start_module_cluster(coordinator_options=OPTIONS)
    cluster.run_command("backup", "restore", "--yes", directory)
    return cluster


def test_private_variants_between_many_runs_form_no_row(store):
    """Regression test for S58. The reference batch has more runs than the list."""
    expected = {
        "listed": [*range(2, 70_001, 2), 70_001],
        "reference": [*range(2, 2 * MAX_RUN_COUNT + 1, 2), LAST_POSITION],
    }
    for _ in visit_erasure_states(store, "listed-0", "reference-0"):
        for name, positions in expected.items():
            is_equal = list_positions(store, "view", f"--batch={name}") == positions
            assert is_equal, name


@pytest.fixture(scope="module")
def undeclared_positions(store):
    warning = store.run_command("withdraw", "--yes", "undeclared-0").stderr
    return warning, list_positions(store, "view", "--batch=undeclared")


def test_overflow_of_an_undeclared_batch_warns_and_hides_no_other_row(undeclared_positions):
    warning, positions = undeclared_positions
    assert f'"undeclared" has more than {MAX_RUN_COUNT} runs' in warning
    assert [item for item in positions if item % 2 == 0] == [*range(2, LAST_POSITION, 2)]
    assert min(item for item in positions if item % 2 == 1) > 2 * MAX_RUN_COUNT


@pytest.mark.xfail(reason="S94", raises=AssertionError, strict=True)
def test_private_variants_after_the_last_listed_run_form_no_row(undeclared_positions):
    _, positions = undeclared_positions
    assert sum(item % 2 for item in positions) == 1
