import gc
import warnings

import pytest


@pytest.fixture(autouse=True)
def collect_garbage():
    """The ResourceWarning of an earlier test's pipe must not reach a test that checks warnings."""
    with warnings.catch_warnings(action="ignore"):
        gc.collect()
