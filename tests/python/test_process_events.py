"""Interrupts, threads, forks and failures in the client's process."""

import os
import random
import signal
import subprocess
import sys
import threading
import time

import pytest

import fidelis
from harness import Cluster, Cohort, get_program_path, run_program
from harness.batch_inputs import generate_batch
from harness.errors import TriggerError, require_condition
from harness.modes import IS_CONTROL
from harness.servers import start_fast_erasure_cluster
from harness.small_vcf import write_small_vcf
from harness.users import add_user, run_as
from harness.vcf_text import GENOTYPE_LINE, define_key, write_vcf, write_vcf_with_header

pytestmark = pytest.mark.timeout(900)


MAX_STALL_SECONDS = 5


def measure_stall(function):
    """Interrupts `function`, and returns the longest time for which another thread did not run."""
    interrupt_delay_seconds = 8
    times, is_finished = [time.monotonic()], threading.Event()

    def record_times():
        while not is_finished.wait(0.01):
            times.append(time.monotonic())

    threading.Thread(target=record_times, daemon=True).start()
    timer = threading.Timer(interrupt_delay_seconds, os.kill, (os.getpid(), signal.SIGINT))
    timer.start()
    try:
        function()
        raise TriggerError("the query ended before the interrupt")
    except KeyboardInterrupt:
        times.append(time.monotonic())
    finally:
        timer.cancel()
        is_finished.set()
    return round(max(later - earlier for earlier, later in zip(times, times[1:], strict=False)), 1)


@pytest.mark.own_process
def test_cancelled_arrow_reader_releases_gil(directory, cluster):
    """Regression test for H35. Calls release the GIL, and Ctrl-C cancels them.

    Ctrl-C during `scan_counts().read_all()` or `calls().read_all()` destroys the stream with the
    GIL held, and the destructor waits for every tile task that was queued. No thread of the
    interpreter runs meanwhile, and a second Ctrl-C has no effect. The cluster is healthy, with slow
    disks. The control interrupts scan() on the same disks.
    """
    signal.signal(signal.SIGINT, signal.default_int_handler)
    path = directory / "a.bcf"
    generator = get_program_path("fidelis-generate")
    run_program(generator, "--samples=2000", "--sites=15000", "--threads=2", "-l1", "-o", path)
    cluster.ingest_batch("a", path, "--threads=2", wait=True)
    cluster.stop_cluster()
    cluster.node_options["disk_bytes_per_second"] = 200_000
    cluster.start_cluster()
    client = fidelis.connect(cluster.config_path, thread_count=2)
    # No sparse chunk stores this mask, so both queries decode the tiles.
    mask = {"min_gq": 21, "min_dp": 11}
    if IS_CONTROL:
        seconds = measure_stall(lambda: list(client.scan(fields=["GT"], **mask)))
    else:
        seconds = measure_stall(lambda: client.scan_counts(**mask).read_all())
    assert seconds <= MAX_STALL_SECONDS, f"after Ctrl-C, no Python thread ran for {seconds} s"


RUN_COUNT = 5
# Searches on several threads, and ends at the first match.
PROGRAM_TEXT = """
import sys, fidelis
from multiprocessing.pool import ThreadPool
client = fidelis.connect(thread_count=2)
def is_carrier(sample):
    return bool((client.read(samples=[sample])["call_genotype"] > 0).any())
with ThreadPool(4) as pool:
    print(any(pool.imap_unordered(is_carrier, client.list_samples())))
if sys.argv[1] == "join":
    pool.join()
"""


def test_exit_with_daemon_thread_is_clean(directory, cluster):
    """Regression test for H34. Threads may share a client.

    A program ends while a daemon thread, such as a prefetcher or a worker of
    multiprocessing.pool.ThreadPool, is inside a call. The process then dies of SIGABRT instead of
    exiting with 0. The control waits for the threads before the exit.
    """
    path = directory / "a.bcf"
    run_program(get_program_path("fidelis-generate"), "--samples=50", "--sites=5000", "-o", path)
    cluster.ingest_batch("a", path, "--threads=2")
    command = (sys.executable, "-c", PROGRAM_TEXT, "join" if IS_CONTROL else "exit")
    results = [
        run_program(*command, env=cluster.environment, check=False, timeout=60)
        for _ in range(RUN_COUNT)
    ]
    assert all(result.stdout == "True\n" for result in results), results
    exit_codes = [result.returncode for result in results]
    messages = {result.stderr.strip() for result in results}
    assert not any(exit_codes), f"exit_codes={exit_codes} stderr={messages}"


CALL_INTERRUPT_DELAY_SECONDS = 0.2


def interrupt_call(function):
    threading.Timer(CALL_INTERRUPT_DELAY_SECONDS, os.kill, (os.getpid(), signal.SIGINT)).start()
    has_returned = False
    try:
        function()
        has_returned = True
        time.sleep(5)
    except KeyboardInterrupt:
        pass
    if has_returned:
        raise TriggerError("the call returned before the interrupt")


def interrupt_command(cluster, *arguments):
    process = cluster.start_command(*arguments, stderr=subprocess.DEVNULL)
    time.sleep(CALL_INTERRUPT_DELAY_SECONDS)
    process.send_signal(signal.SIGINT)
    if process.wait() == 0:
        raise TriggerError(f"{arguments} ended before the interrupt")


def write_large_annotation(path):
    """Writes a GTF file with as many lines as GENCODE's, and the one gene WRONG."""
    line = 'chr1\tx\texon\t500\t600\t.\t+\t.\tgene_id "G2"; gene_name "WRONG"; tag "%s";\n'
    member = subprocess.run(
        ["gzip"], input=(line % ("x" * 300) * 100_000).encode(), stdout=subprocess.PIPE, check=True
    ).stdout
    path.write_bytes(member * 35)
    return path


@pytest.mark.own_process
def test_interrupted_call_has_no_later_effect(directory, cluster):
    """Regression test for L6. Ctrl-C cancels a call.

    Ctrl-C raises KeyboardInterrupt from withdraw() and import_genes() before they have sent their
    write, but both continue on a background thread and send it afterwards.

    1. import_genes() is interrupted while it parses its file on a healthy cluster. It replaces the
       annotation of all users seconds later.
    2. withdraw(batch=) is interrupted while all servers are stopped, so that no request can have
       been received. It erases the batch once they are back.

    The control interrupts the same two commands of the CLI, which then have no effect.
    """
    signal.signal(signal.SIGINT, signal.default_int_handler)
    for name in ("week-11", "week-12"):
        path = write_vcf(directory / f"{name}.vcf", [name], ["chr1 100 . A G . . . GT 0/1"])
        cluster.ingest_batch(name, path)
    (directory / "genes.bed").write_text("chr1\t50\t150\tBRCA1\n")
    cluster.run_command("genes", "import", directory / "genes.bed")
    annotation_path = write_large_annotation(directory / "wrong.gtf.gz")
    client = fidelis.connect(cluster.config_path, thread_count=2)
    effects = []

    def record_effect(description, has_effect):
        start_time = time.monotonic()
        while time.monotonic() < start_time + 25:
            if has_effect():
                effects.append(f"{description} {time.monotonic() - interrupt_time:.1f} s later")
                return
            time.sleep(0.2)

    def lacks_gene():
        return cluster.run_command("view", "--gene", "BRCA1", check=False).returncode != 0

    if IS_CONTROL:
        interrupt_command(cluster, "genes", "import", annotation_path)
    else:
        interrupt_call(lambda: client.import_genes(annotation_path))
    interrupt_time = time.monotonic()
    record_effect("import_genes() replaced the annotation", lacks_gene)

    cluster.stop_cluster()
    if IS_CONTROL:
        interrupt_command(cluster, "withdraw", "--batch", "week-12", "--yes")
    else:
        interrupt_call(lambda: client.withdraw(batch="week-12", confirm=True))
    interrupt_time = time.monotonic()
    cluster.start_cluster()
    record_effect("withdraw() erased the batch", lambda: "week-12" not in client.list_samples())
    assert not effects, "after Ctrl-C, " + ("; ".join(effects) or "nothing changed")


SHIM_SOURCE = r"""
#include <cstdio>
#include <string_view>
#include <sys/syscall.h>
#include <unistd.h>

extern "C" ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  char link[64], path[4096] = {};
  std::sprintf(link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof(path) - 1) > 0 && std::string_view(path).ends_with(".pgen")) {
    std::fclose(std::fopen("has_read_output", "w"));
    usleep(1000000);
  }
  return syscall(SYS_pread64, descriptor, bytes, size, offset);
}
extern "C" ssize_t pread64(int descriptor, void* bytes, size_t size, off64_t offset) {
  return pread(descriptor, bytes, size, offset);
}
"""
CLIENT_SOURCE = """
import os, signal, threading, fidelis
from pathlib import Path
from harness import wait_until
from harness.descriptors import list_open_paths

def send_interrupt():
    wait_until(Path("has_read_output").exists)
    os.kill(os.getpid(), signal.SIGINT)

def is_output_closed():
    return not any(path.endswith(".pgen") for path in list_open_paths(os.getpid()))

signal.signal(signal.SIGINT, signal.default_int_handler)
client = fidelis.connect(thread_count=2)
threading.Thread(target=send_interrupt, daemon=True).start()
try:
    client.export("out.pgen", fields="GT,DS")
except KeyboardInterrupt:
    print("interrupted")
if os.environ["IS_CONTROL"]:
    wait_until(is_output_closed)
client.export("out.pgen", fields="GT,DS")
"""


@pytest.mark.own_process
def test_interrupted_pgen_export_spares_its_repeat(directory, cluster):
    """Regression test for W51. After Ctrl-C, Python's PGEN export keeps moving records, and
    corrupts the repeated export.

    A shim makes reads of the output file slow, as a large file does. The control waits for the
    interrupted export to close the file before it repeats the export.
    """
    generator = random.Random(1)
    names = [f"s{index}" for index in range(1000)]
    cells = ["0/0:0.05", "0/1:0.95", "1/1:1.95"]
    records = (
        f"chr1 {row + 1} . A G . . . GT:DS " + " ".join(generator.choices(cells, k=len(names)))
        for row in range(4500)
    )
    path = write_vcf(directory / "a.vcf", names, records, [define_key("FORMAT", "DS", 1, "Float")])
    cluster.ingest_batch("a", "--threads=2", path)
    cluster.run_command("view", "--threads=2", "--fields=GT,DS", "-o", directory / "expected.pgen")
    shim_path = directory / "shim.so"
    run_program(
        *["g++", "-std=c++20", "-shared", "-fPIC", "-xc++", "-", "-o"], shim_path, input=SHIM_SOURCE
    )
    environment = cluster.environment | {
        "LD_PRELOAD": str(shim_path),
        "IS_CONTROL": "1" if IS_CONTROL else "",
        "PYTHONPATH": ":".join(sys.path),
    }
    result = run_program(sys.executable, "-c", CLIENT_SOURCE, env=environment, cwd=directory)
    if "interrupted" not in result.stdout:
        raise TriggerError("the first export was not interrupted")
    actual, expected = ((directory / f"{name}.pgen").read_bytes() for name in ("out", "expected"))
    wrong_byte_count = sum(left != right for left, right in zip(actual, expected, strict=False))
    command = ["plink2", "--threads", "1", "--memory", "700", "--pfile", "out", "--freq"]
    exit_code = run_program(*command, cwd=directory, check=False).returncode
    assert actual == expected, (
        f"the second export succeeded; {wrong_byte_count} of {len(expected)} bytes are wrong;"
        f" plink2 --freq exits with {exit_code}"
    )


def read_with_retry(open_reader):
    """Returns the row count, or None if every attempt raises."""
    try:
        reader = open_reader()
    except fidelis.FidelisError as error:
        print(f"{open_reader.__name__}() raised {error!r}"[:200])
        return None
    for attempt_index in range(2):
        try:
            return reader.read_all().num_rows
        except Exception as error:
            print(f"{open_reader.__name__}: attempt_index={attempt_index} raised {error!r}"[:200])
    return None


def test_failed_arrow_reader_raises(directory, exit_stack):
    """Regression test for W43. A failed query raises its error, and never looks like a complete,
    empty result.

    Every chunk file is damaged, so `read_all()` of `calls()` and `scan_counts()` raises. A second
    `read_all()` of the same reader, as in a retry loop or a repeated notebook cell, returns 0 rows
    without an error. In the control no file is damaged, and the same retry loop returns every row.
    """
    cluster = exit_stack.enter_context(
        Cluster(directory / "cluster", node_options={"cache_size_bytes": 0})
    )
    cluster.ingest_batch("batch", generate_batch(directory / "batch.bcf", 100, 2000), wait=True)
    method_names = ("calls", "scan_counts")
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        expected_counts = [read_with_retry(getattr(client, name)) for name in method_names]
    assert all(expected_counts), expected_counts
    cluster.stop_cluster()
    if not IS_CONTROL:
        for path in cluster.directory.rglob("*.chunk"):
            path.write_bytes(bytes(path.stat().st_size))
    cluster.start_cluster()
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        row_counts = [read_with_retry(getattr(client, name)) for name in method_names]
    assert not any(
        count not in (None, expected)
        for count, expected in zip(row_counts, expected_counts, strict=False)
    ), f"method_names={method_names} row_counts={row_counts} expected_counts={expected_counts}"


TIMEOUT_SECONDS = 15


def open_iterator(client, case_name):
    iterator = iter(client.calls() if case_name == "calls" else client.scan())
    if case_name == "started_scan":
        next(iterator)
    return iterator


def start_child(cluster, client, case_name):
    iterator = open_iterator(client, case_name)
    if process_id := os.fork():
        return process_id
    exit_code = 2
    try:
        signal.alarm(TIMEOUT_SECONDS)
        if IS_CONTROL:
            iterator = open_iterator(
                fidelis.connect(cluster.config_path, thread_count=2), case_name
            )
        print(f"{case_name}: block_count={sum(1 for _ in iterator)}")
        exit_code = 0
    except fidelis.FidelisError as error:
        print(f"{case_name}: {error!r}")
        exit_code = 0
    finally:
        os._exit(exit_code)


@pytest.mark.own_process
def test_inherited_iterator_raises_after_fork(directory, exit_stack):
    """Regression test for H43. A client that is used after fork() raises FidelisError
    (docs/reference/python.md), and does not hang.

    A forked child consumes a `scan()` iterator, started or not, or a `calls()` reader of its
    parent. In the control the child connects by itself.
    """
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    cluster.ingest_batch("batch", generate_batch(directory / "batch.bcf", 200, 40000), wait=True)
    client = fidelis.connect(cluster.config_path, thread_count=2)
    process_ids = {
        name: start_child(cluster, client, name)
        for name in ("unstarted_scan", "started_scan", "calls")
    }
    exit_codes = {
        name: os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
        for name, process_id in process_ids.items()
    }
    assert 2 not in exit_codes.values(), exit_codes
    assert not any(exit_codes.values()), (
        f"exit_codes={exit_codes}; {-signal.SIGALRM} is a timeout after {TIMEOUT_SECONDS} s"
    )


# Longer than the 60 s for which a node's access list stays confirmed.
OBSERVATION_SECONDS = 70


def test_finished_rotation_locks_out_open_client(directory):
    """Regression test for S13. `rotate-root --finish` does not lock out a user whose client is
    already connected.

    docs/reference/security.md: "`fidelis cluster rotate-root --finish DIR`, and copy the files
    again. This locks out users who have not renewed".

    A reader who never renews keeps one Python client, as docs/reference/python.md advises. After
    --finish, the user's new processes are refused, but that client still starts scans, also of a
    batch that is committed later. In the control, the client connects again after --finish.
    """
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        path = Cohort(samples_per_batch=32, site_count=2000).write_batch(directory)
        cluster.ingest_batch("first", "--samples-per-tile=2", path, wait=True)
        user_directory = add_user(cluster, "reader", "reader")
        client = fidelis.connect(user_directory / "client.toml")
        for layout in ("position", "sample"):
            client.read(fields=["GT"], layout=layout)
        cluster.run_command("cluster", "rotate-root", cluster.directory)
        cluster.run_command("cluster", "rotate-root", "--finish", cluster.directory)
        finish_time = time.monotonic()
        refusal = run_as(cluster, user_directory, "samples")
        require_condition(refusal.returncode != 0, "a new process of the user is accepted")
        later = write_vcf_with_header(
            directory / "later.vcf",
            ["##contig=<ID=extra,length=1000>", GENOTYPE_LINE],
            ["LATER"],
            ["extra 10 . A C . . . GT 0/1"],
        )
        cluster.ingest_batch("later", later, wait=True)
        if IS_CONTROL:
            client = fidelis.connect(user_directory / "client.toml")
        while (elapsed_seconds := round(time.monotonic() - finish_time)) < OBSERVATION_SECONDS:
            try:
                genotypes = client.read(samples=["LATER"])["call_genotype"].tolist()
            except (fidelis.PermissionDeniedError, fidelis.UnavailableError) as error:
                print(f"refused after {elapsed_seconds=}: {str(error)[:160]}")
                return
            time.sleep(2)
    pytest.fail(
        f"a user who never renewed reads {genotypes=} of a later batch "
        f"{elapsed_seconds} s after --finish"
    )


def test_revocation_applies_to_one_cluster(directory, exit_stack):
    """Regression test for H54. A process refuses one cluster's servers for the names that another
    cluster has revoked.

    Cluster `old` retires 7 of its 14 machines. The same Python process then reads an unrelated,
    healthy cluster with the default machine names. In the control the retired machines are not
    revoked.
    """
    input_path = write_small_vcf(directory / "a.vcf", ["A", "B"])
    with Cluster(directory / "old", 14) as cluster:
        cluster.ingest_batch("a", input_path)
        for machine in cluster.get_machine_names()[:7]:
            cluster.run_command("admin", "drain", machine)
            cluster.kill_machines([machine])
            if not IS_CONTROL:
                cluster.run_command("user", "revoke", "--machine", machine)
        client = fidelis.Client(cluster.config_path)
        client.read()
        # The client polls the revocations in the background.
        time.sleep(2)
    cluster = exit_stack.enter_context(Cluster(directory / "new"))
    cluster.ingest_batch("a", input_path)
    cluster.view_records("--threads=2")
    try:
        fidelis.Client(cluster.config_path).read()
    except fidelis.FidelisError as error:
        pytest.fail(f"the CLI reads the second cluster, but Python raises: {error}")
