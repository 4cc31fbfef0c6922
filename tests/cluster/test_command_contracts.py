"""Option parsing, help text, and the files of a command that fails."""

import json
import random
import signal
import subprocess
import time

import pytest

from harness import Cluster
from harness.command_results import get_last_line
from harness.modes import IS_CONTROL
from harness.vcf_text import format_header, format_record, write_chr1_vcf, write_lines

pytestmark = pytest.mark.timeout(900)


# The command, a text that its help must not have, and the page that says otherwise.
CASES = [
    ("calls", "in output order", "docs/reference/calls.md"),
    ("view", "a quarter of the RAM", "docs/reference/memory.md"),
    ("ingest", "Default 256, or fewer", "docs/reference/ingest.md"),
]


@pytest.mark.shares_cluster
def test_help_agrees_with_manual(cluster):
    """Regression test for D15. The help text contradicts the manual.

    These are the cases of journal/bugs/D15-documents-contradict-each-other.md that a test can
    check.
    """
    contradictions = [
        f'`{command} --help` says "{text}", unlike {page}'
        for command, text, page in CASES
        if text in cluster.run_command(command, "--help").stdout
    ]
    assert not contradictions, "; ".join(contradictions)


@pytest.mark.shares_cluster
def test_leading_zero_is_not_octal(directory, cluster):
    """Regression test for W42. `--min-dp 010` means 10 or is refused; it does not keep a call with
    DP=9.
    """
    header_lines = ['##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Depth">']
    path = write_chr1_vcf(
        directory / "a.vcf", ["a1"], ["chr1 100 . A G . . . GT:DP 0/1:9"], header_lines
    )
    cluster.ingest_batch("a", path)
    result = cluster.run_command(
        "calls", "-H", "--min-dp", "10" if IS_CONTROL else "010", check=False
    )
    assert not result.stdout, f"exit_code={result.returncode} calls={result.stdout!r}"


@pytest.mark.shares_cluster
def test_version_is_not_that_of_earlier_release(cluster):
    """Regression test for D14. `--version` names 0.1.0, which is the earlier release with another
    wire version.
    """
    version = cluster.run_command("--version").stdout.split()[1]
    assert version != "0.1.0", f"{version=}"


def test_out_of_range_port_is_refused(directory, exit_stack):
    """Regression test for D12. A value out of range is refused before any configuration changes.

    `--node-option metrics_address=127.0.0.1:99999` is accepted and written to every node's file. No
    node starts after the next restart. In the control the option is a valid cache size.
    """
    cluster = exit_stack.enter_context(Cluster(directory / "store"))
    option = "cache_size_bytes=1000000" if IS_CONTROL else "metrics_address=127.0.0.1:99999"
    command = ["cluster", "up", cluster.directory]
    result = cluster.run_command(*command, f"--node-option={option}", check=False)
    if result.returncode != 0:
        return
    cluster.stop_cluster()
    result = cluster.run_command(*command, check=False)
    assert result.returncode == 0, (
        f"{option} was accepted; the next start exits with {result.returncode} "
        f"{get_last_line(result.stderr, 150)}"
    )


def test_invalid_coordinator_port_is_refused(cluster):
    """Regression test for D30. Port 99999 in the node option `coordinators` is written to every
    node's file.

    The control gives that port to `metrics_address`.
    """
    option = 'metrics_address="{}"' if IS_CONTROL else 'coordinators=["{}"]'
    argument = "--node-option=" + option.format("127.0.0.1:99999")
    result = cluster.run_command("cluster", "up", cluster.directory, argument, check=False)
    if result.returncode != 0:
        return
    cluster.stop_cluster()
    result = cluster.run_command("cluster", "up", cluster.directory, "--timeout=30", check=False)
    pytest.fail(f"it was accepted; the restart has exit_code={result.returncode} {result.stderr!r}")


DEPTH_LINE = '##FORMAT=<ID=DP,Number=1,Type=Integer,Description="DP">'
CONTIGS = ["chr1", "chr2", "chr3"]


def write_inputs(directory, samples):
    header = format_header(CONTIGS, samples, [DEPTH_LINE])
    return [
        write_lines(
            directory / f"{samples[0]}.{contig}.vcf",
            header,
            [format_record(contig, 100, ["0/1:3", "0/0:30"], keys="GT:DP")],
        ).name
        for contig in CONTIGS
    ]


@pytest.mark.shares_cluster
def test_empty_option_value_consumes_no_argument(directory, cluster):
    """Regression test for L2. An acknowledged ingest has all of its files, and a query applies all
    of its options.

    An unset shell variable in `--batch=$NAME` or `--stats=$FILE` leaves `--batch=` or `--stats=`.
    The parser then takes the next argument as the value. The control gives each option a value.
    """

    def try_command(*arguments):
        return cluster.run_command(*arguments, check=False, cwd=directory)

    failures = []
    batch_option = "--batch=" + ("week-1" if IS_CONTROL else "")
    stats_option = "--stats=" + ("stats.json" if IS_CONTROL else "")
    if try_command("ingest", batch_option, *write_inputs(directory, ["A1", "A2"])).returncode == 0:
        contigs = [line.split()[0] for line in try_command("view", "-H").stdout.splitlines()]
        if contigs != CONTIGS:
            failures.append(f"`ingest --batch= FILES` exited with 0 and stored only {contigs}")

    paths = write_inputs(directory, ["B1", "B2"])
    cluster.run_command("ingest", "--batch=week-2", *paths, cwd=directory)
    result = try_command("view", "-H", "-s", "B1", stats_option, "--min-dp=10")
    if result.returncode == 0 and "0/1:3" in result.stdout:
        failures.append("`view --stats= --min-dp=10` exited with 0 and returned a call with DP=3")
    result = try_command("calls", "-H", stats_option, "--samples=^B1")
    if result.returncode == 0 and "B1" in result.stdout:
        failures.append("`calls --stats= --samples=^B1` exited with 0 and returned B1")
    failure = "; ".join(failures)
    assert not failure


def is_json_file(path):
    try:
        return isinstance(json.loads(path.read_text()), dict)
    except (OSError, ValueError):
        return False


def test_failed_query_writes_stats(directory, cluster):
    """Regression test for D13. `--stats` is written "after a failure too".

    The cases are a reader that closes the pipe, and a catalog that is down. The control has
    neither.
    """
    samples = [f"S{number}" for number in range(500)]
    records = (format_record("chr1", number + 1, ["0/1"] * len(samples)) for number in range(5000))
    path = write_lines(directory / "in.vcf", format_header(["chr1"], samples), records)
    cluster.ingest_batch("week-1", path)
    paths = {name: directory / f"{name}.json" for name in ("closed_pipe", "view", "count", "calls")}

    process = cluster.start_command("view", "--stats", paths["closed_pipe"], stdout=subprocess.PIPE)
    process.stdout.read(-1 if IS_CONTROL else 100)
    process.stdout.close()
    process.wait(timeout=60)

    if not IS_CONTROL:
        cluster.stop_cluster()
    processes = [
        cluster.start_command(name, "-r", "chr1:1", "--stats", paths[name], "-o", "/dev/null")
        for name in ("view", "count", "calls")
    ]
    assert all((process.wait(timeout=100) == 0) == IS_CONTROL for process in processes)
    invalid_names = [name for name, path in paths.items() if not is_json_file(path)]
    failure = invalid_names and f"the --stats file has no JSON in the cases {invalid_names}"
    assert not failure


SITE_COUNT = 60_000


@pytest.mark.own_process
def test_terminated_view_leaves_invalid_bcf(directory, start_cluster):
    """Regression test for W39. The uncompressed BCF of a scan that cannot finish ends inside a
    record.

    `view -Ou -o FILE` gets SIGTERM, as at a job's time limit, or SIGINT while it waits for the
    nodes, whose disks are slow. bcftools must then fail on the file. The control sends no signal.
    """
    samples = [f"S{number}" for number in range(64)]
    cluster = start_cluster(node_options={"disk_bytes_per_second": 500_000, "cache_size_bytes": 0})
    generator = random.Random(1)
    cells = [f"0/{allele}:{depth}" for allele in (0, 1) for depth in range(100)]
    records = (
        format_record("chr1", position + 1, generator.choices(cells, k=len(samples)), keys="GT:DP")
        for position in range(SITE_COUNT)
    )
    path = write_lines(
        directory / "in.vcf", format_header(["chr1"], samples, [DEPTH_LINE]), records
    )
    cluster.ingest_batch("week-1", "--threads=2", "--extent-size=32K", path, wait=True)

    failures = []
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        output_path = directory / f"{signal_number.name}.bcf"
        process = cluster.start_command(
            "view", "-Ou", "-o", output_path, "--threads=1", "--memory-limit=4M",
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )  # fmt: skip
        size_bytes = 0
        while not IS_CONTROL and process.poll() is None:
            previous_bytes = size_bytes
            size_bytes = output_path.stat().st_size if output_path.exists() else 0
            if size_bytes == previous_bytes > 100_000:
                process.send_signal(signal_number)
                break
            time.sleep(0.005)
        exit_code = process.wait(timeout=100)
        assert (exit_code == 0) == IS_CONTROL, f"view has exit_code={exit_code}"
        reader = subprocess.run(["bcftools", "view", "-GH", output_path], capture_output=True)
        row_count = reader.stdout.count(b"\n")
        print(f"{signal_number.name}: view={exit_code} bcftools={reader.returncode} {row_count=}")
        if row_count != SITE_COUNT and reader.returncode == 0 and not reader.stderr:
            failures.append(
                f"after {signal_number.name}, bcftools read {row_count} of {SITE_COUNT} rows "
                "with exit code 0 and no warning"
            )
    failure = "; ".join(failures)
    assert not failure
