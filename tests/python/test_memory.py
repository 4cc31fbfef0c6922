"""Queries that need more memory than their process may use."""

import os
import sys

import pytest

from harness import Cohort, get_program_path, run_program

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

# Each allocation that the I/O threads make for a new client's query fails in turn, or every
# seventh of the workers.
ALLOCATION_SCRIPT = """
import ctypes, itertools, sys
import fidelis

fail_allocation = ctypes.CDLL(None).fail_allocation
fail_allocation.argtypes, fail_allocation.restype = [ctypes.c_long], ctypes.c_long
if sys.argv[1] == "worker":
    ctypes.CDLL(None).select_worker_threads()

def sum_genotypes(client):
    return client.read("chr17:43000001-43000500", "S0000007", "GT")["call_genotype"].sum()

expected = sum_genotypes(fidelis.connect())
for count in itertools.count(1, 7 if sys.argv[1] == "worker" else 1):
    with fidelis.connect(thread_count=1) as client:
        fail_allocation(count)
        try:
            assert sum_genotypes(client) == expected
        except MemoryError:
            pass
        if fail_allocation(0) > 0:
            break
        assert sum_genotypes(client) == expected
print(count)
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


def test_result_beyond_the_available_memory_is_refused_with_default_arenas(store):
    """Their address space may make an allocation fail before the size check."""
    assert "MemoryError" in run_limited(store, "client.read()", 1000)


@pytest.mark.parametrize("free_mebibytes", [50, 200, 350])
def test_failed_allocation_in_a_worker_raises_memory_error(store, free_mebibytes):
    assert "MemoryError" in run_limited(store, "list(client.scan())", free_mebibytes)


@pytest.mark.parametrize("thread_kind", ["io", "worker"])
def test_failed_allocation_on_a_thread_leaves_the_client_usable(store, thread_kind):
    shim_path = get_program_path("libfidelis_allocation_shim.so")
    environment = store.environment | {"LD_PRELOAD": str(shim_path)}
    assert (
        int(
            run_program(
                sys.executable, "-c", ALLOCATION_SCRIPT, thread_kind, env=environment
            ).stdout
        )
        > 20
    )
