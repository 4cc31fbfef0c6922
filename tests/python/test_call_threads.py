"""The threads of a call beside a fork, an interrupt and a thread limit."""

import base64
import random
import sys

import pytest

from harness import REPOSITORY_DIRECTORY, run_program
from harness.small_vcf import write_small_vcf
from harness.vcf_text import write_vcf

FORK_PROGRAM = """
import fcntl, os, select, signal, subprocess, threading, fidelis

def log_warning():
    fidelis.connect(thread_count=1).read(variants=["absent" * 20_000], force_variants=True)

read_end, write_end = os.pipe()
fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, 4096)
os.dup2(write_end, 2)
thread = threading.Thread(target=log_warning)
thread.start()
# The warning exceeds the pipe's size, so its thread now blocks with the log's lock.
select.select([read_end], [], [])
silent = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
subprocess.Popen("sleep 1; exec cat", shell=True, stdin=read_end, **silent)
if (process_id := os.fork()) == 0:
    signal.alarm(60)
    log_warning()
    os._exit(0)
thread.join()
print(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]))
"""
IMPORT_PROGRAM = """
import os, signal, sys, threading, fidelis

def run_query():
    fidelis.connect(thread_count=1).{method}()

thread = threading.Thread(target=run_query)
thread.start()
while thread.is_alive() and "{module}" not in sys.modules:
    pass
if (process_id := os.fork()) == 0:
    signal.alarm(60)
    __import__("{module}")
    os._exit(0)
thread.join()
print(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]))
"""
INTERRUPT_PROGRAM = """
import os, signal, fidelis
from harness import wait_until
from harness.descriptors import list_open_paths

def list_sockets():
    return {path for path in list_open_paths(os.getpid()) if path.startswith("socket:")}

signal.signal(signal.SIGALRM, signal.default_int_handler)
variants = {"variants": ["chr1:10:A:C", "absent"], "force_variants": True}
inherited_sockets = list_sockets()
for name, options in ("estimate", {}), ("read", variants), ("count", variants):
    with fidelis.connect(thread_count=1) as client:
        signal.alarm(1)
        try:
            getattr(client, name)(**options)
        except KeyboardInterrupt:
            print(name)
    # A call that still runs keeps the connections of a closed client.
    wait_until(lambda: list_sockets() == inherited_sockets, timeout=30)
"""
THREAD_LIMIT_PROGRAM = """
import ctypes, fidelis

def prevent_threads():
    attributes, library = ctypes.create_string_buffer(256), ctypes.CDLL(None)
    library.pthread_attr_init(attributes)
    library.pthread_attr_setstacksize(attributes, ctypes.c_size_t(1 << 60))
    assert library.pthread_setattr_default_np(attributes) == 0

client = fidelis.connect(thread_count=1)
try:
    {}
except fidelis.OutOfMemoryError as error:
    print(error)
"""


def run_python(cluster, program):
    environment = cluster.environment | {"PYTHONPATH": str(REPOSITORY_DIRECTORY / "tests")}
    return run_program(sys.executable, "-c", program, env=environment).stdout


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    cluster.ingest_batch("a", write_small_vcf(tmp_path_factory.mktemp("input") / "a.vcf", ["S1"]))
    return cluster


def test_child_that_is_forked_during_a_call_inherits_no_lock(store):
    """Regression test for H118."""
    assert run_python(store, FORK_PROGRAM) == "0\n"


@pytest.mark.parametrize(
    ("method", "module"),
    [("count", "numpy.ma"), ("calls", "pyarrow"), ("count().to_xarray", "dask")],
)
def test_child_that_is_forked_during_a_first_call_can_import(store, method, module):
    """Regression test for H118."""
    assert run_python(store, IMPORT_PROGRAM.format(method=method, module=module)) == "0\n"


@pytest.mark.parametrize(
    "statement",
    [
        "prevent_threads(); client.read()",
        "prevent_threads(); client.count()",
        "blocks = client.scan(); prevent_threads(); list(blocks)",
        "blocks = client.scan_batches(); prevent_threads(); list(blocks)",
    ],
)
def test_call_without_a_thread_raises_out_of_memory_error(store, statement):
    """Regression test for D87. A stack that cannot be mapped fails as `ulimit -u` does."""
    assert "out of memory or threads" in run_python(store, THREAD_LIMIT_PROGRAM.format(statement))


def test_interrupt_ends_the_scans_of_a_call(cluster, tmp_path):
    """Regression test for D85. Reading all IDs would take several minutes."""
    generator = random.Random(1)
    records = (
        f"chr1 {10 * index} {base64.b32encode(generator.randbytes(250)).decode()} A C . . . GT 0/1"
        for index in range(1, 100_000)
    )
    cluster.ingest_batch("a", write_vcf(tmp_path / "a.vcf", ["S1"], records), wait=True)
    cluster.stop_cluster()
    cluster.node_options["disk_bytes_per_second"] = 20_000
    cluster.start_cluster()
    assert run_python(cluster, INTERRUPT_PROGRAM).split() == ["estimate", "read", "count"]
