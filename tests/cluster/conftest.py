"""Defaults for the modules of this directory. A module overrides them as it needs."""

import pytest

from harness.literal_batches import LiteralBatches


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture(scope="module")
def store(shared_cluster):
    return shared_cluster


@pytest.fixture
def batches(store, tmp_path):
    batches = LiteralBatches(store, tmp_path)
    yield batches
    batches.withdraw_batches()
