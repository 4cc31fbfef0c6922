"""Queries that need more memory than their process may use."""

import os
import sys

import pytest

from harness import Cohort, run_program

# Its arrays take 0.9 GB, and its carriers' names 0.25 GB.
COHORT = Cohort(samples_per_batch=10_000, site_count=20_000, profile="gt")

SCRIPT = """
import pathlib, resource, sys
import fidelis

config_path, expression, free_mebibytes = sys.argv[1:]
client = fidelis.connect(config_path, thread_count=2)
expected = client.read("chr17:43000001-43001000")["call_genotype"].sum()
size_bytes = int(pathlib.Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
limits = resource.getrlimit(resource.RLIMIT_AS)
resource.setrlimit(resource.RLIMIT_AS, (size_bytes + (int(free_mebibytes) << 20), limits[1]))
try:
    eval(expression)
except MemoryError as error:
    print(type(error).__name__, error)
resource.setrlimit(resource.RLIMIT_AS, limits)
assert client.read("chr17:43000001-43001000")["call_genotype"].sum() == expected
"""


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    path = COHORT.write_batch(tmp_path_factory.mktemp("input"), index=False)
    cluster.ingest_batch("batch", path)
    return cluster


def run_limited(store, expression, free_mebibytes, **variables):
    """Returns the MemoryError of `expression`, after which the client has answered a query."""
    arguments = [store.config_path, expression, free_mebibytes]
    options = {"timeout": 120, "env": os.environ | variables}
    return run_program(sys.executable, "-c", SCRIPT, *arguments, **options).stdout


@pytest.mark.parametrize(
    ("expression", "free_mebibytes"),
    [("client.read()", 1000), ("client.count(carriers=True)", 250)],
)
def test_result_beyond_the_available_memory_is_refused(store, expression, free_mebibytes):
    # Each arena reserves 64 MiB of address space, and their number depends on thread timing.
    output = run_limited(store, expression, free_mebibytes, MALLOC_ARENA_MAX="1")
    assert output.startswith("OutOfMemoryError the result needs")


@pytest.mark.parametrize("free_mebibytes", [50, 200, 350])
def test_failed_allocation_in_a_worker_raises_memory_error(store, free_mebibytes):
    assert "MemoryError" in run_limited(store, "list(client.scan())", free_mebibytes)
