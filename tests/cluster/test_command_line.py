"""Mistakes on the command line get a clear error and destroy nothing."""

import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from harness import Cluster, get_program_path, run_program

VCF_TEXT = (
    "##fileformat=VCFv4.2\n##contig=<ID=chr1>\n"
    '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">\n'
    "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{sample}\n"
    "chr1\t5\t.\tA\tG\t.\t.\t.\tGT\t0/1\n"
)


@pytest.fixture(scope="module")
def store(start_module_cluster):
    cluster = start_module_cluster()
    cluster.run_command(
        "ingest", "--batch=first", "--commit-at-eof", "-", input=VCF_TEXT.format(sample="A")
    )
    return cluster


def run_refused_command(store, *arguments, **options):
    result = store.run_command(*arguments, check=False, **options)
    assert result.returncode > 0
    return result.stderr


def run_with_redirection(store, redirection, *arguments, **options):
    script = f'exec "$@" {redirection}'
    command = ("sh", "-c", script, "sh", get_program_path(), *arguments)
    return run_program(*command, check=False, env=store.environment, **options)


def test_stats_without_a_file_name_keeps_the_input(store, tmp_path):
    paths = [tmp_path / "chr1.vcf", tmp_path / "chr2.vcf"]
    for path in paths:
        path.write_text(VCF_TEXT.format(sample="B"))
    assert "not JSON" in run_refused_command(store, "ingest", "--batch=second", "--stats", *paths)
    assert paths[0].read_text() == VCF_TEXT.format(sample="B")


@pytest.mark.parametrize("command", ["view", "count"])
def test_output_overwrites_no_other_file_of_the_command(store, tmp_path, command):
    for option, content in (("-S", "A\n"), ("-R", "chr1\t5\n"), ("--stats", "{}\n")):
        path = tmp_path / "list.txt"
        path.write_text(content)
        message = run_refused_command(store, command, option, path, "-o", path.name, cwd=tmp_path)
        assert "the same file" in message
        assert path.read_text() == content
    arguments = ("--stats", "new", "-o", "./new")
    assert "the same file" in run_refused_command(store, command, *arguments, cwd=tmp_path)
    store.run_command(command, "--stats", "/dev/null", "-o", "/dev/null")


@pytest.mark.parametrize(
    ("command", "option", "content", "output_name"),
    [
        ("view", "-S", "A\n", "list.pgen"),
        ("calls", "-R", "chr1\t5\n", "list.psam"),
        ("count", "--groups", "A\tcase\n", "list.psam"),
    ],
)
def test_output_keeps_a_list_that_is_read_from_stdin(
    store, tmp_path, command, option, content, output_name
):
    path = tmp_path / "list.psam"
    path.write_text(content)
    arguments = ("< list.psam", command, option, "-", "-o")
    result = run_with_redirection(store, *arguments, output_name, cwd=tmp_path)
    assert result.returncode == 1 and "the same file" in result.stderr
    assert path.read_text() == content
    assert run_with_redirection(store, *arguments, "other", cwd=tmp_path).returncode == 0


def test_libraries_in_the_working_directory_are_not_loaded(tmp_path):
    (tmp_path / "libm.so.6").write_text("not a library")
    assert run_program(get_program_path(), "--version", cwd=tmp_path).stdout.startswith("fidelis")


@pytest.mark.parametrize("redirection", [">/dev/full", ">&-"])
@pytest.mark.parametrize("command", ["status", "samples", "user list", "view", "count"])
def test_lost_output_fails_the_command(store, command, redirection):
    result = run_with_redirection(store, redirection, *command.split())
    assert result.returncode == 1
    assert "cannot write" in result.stderr


@pytest.mark.parametrize("redirection", ["2>/dev/full", "2>&-"])
def test_lost_diagnostics_do_not_change_the_exit_code(store, redirection):
    text = VCF_TEXT.format(sample="A")
    ingest = run_with_redirection(
        store, redirection, "ingest", "--batch=first", "--commit-at-eof", "-", input=text
    )
    assert ingest.returncode == 0
    assert run_with_redirection(store, redirection, "view", "-s", "unknown").returncode == 1


@pytest.mark.parametrize(
    ("command", "expected_message"),
    [
        ("viev", 'unknown command "viev"; did you mean "view"?'),
        ("admin scrubb", 'unknown command "scrubb"; did you mean "scrub"?'),
        ("freeze", "Commands: create, list"),
        ("samples --freeze ''", "--freeze: the value is empty"),
        ("status --config ''", "--config: the value is empty"),
        ("user add ada --role reader --output-directory ''", "the value is empty"),
    ],
)
def test_bad_command_is_named(store, tmp_path, command, expected_message):
    assert expected_message in run_refused_command(store, *shlex.split(command), cwd=tmp_path)


@pytest.mark.parametrize(
    ("option", "expected_message"),
    [
        ("--node-option=cache_size=1", "key cache_size is unknown"),
        ("--node-option=background_share=5", "background_share=5"),
        ("--node-option=metrics_address=127.0.0.1:99999", "expected HOST:PORT"),
        ("--node-option=listen_address=x", "expected HOST:PORT"),
        ("--node-option=metrics_address=127.0.0.1:9100", "cannot be shared"),
        ("--node-option=data_directory=chunks", "cannot be shared"),
        ("--node-option=node_id=1", "identity of every server"),
        ("--node-option=heartbeat_interval_seconds=10", "below node_timeout_seconds=5"),
        ("--coordinator-option=machine=a", "identity of every server"),
        ("--coordinator-option=etcd.quota_bytes=16", "must be at least"),
        ("--coordinator-option=etcd.program=/none", "is not executable"),
        ("--coordinator-option=etcd.program=absent", "is not executable"),
        ("--coordinator-option=etcd.program=.", "etcd.program=. is a directory"),
        ("--node-option=tls.ca_file=.", "tls.ca_file=. is a directory"),
        ("--node-option=coordinators=[]", "must have an address"),
        ("--coordinator-option=coordinators=[]", "must have an address"),
        ('--node-option=coordinators=["127.0.0.1:0"]', "expected a port from 1"),
        ('--coordinator-option=etcd.standbys=["127.0.0.1:0"]', "expected a port from 1"),
        ("--node-option=tls.certificate_file=absent.crt", "is not readable"),
        ("--coordinator-option=maintenance.max_transfer=1", "maintenance.max_transfer is unknown"),
    ],
)
def test_bad_option_does_not_reach_a_running_cluster(store, option, expected_message):
    def read_configuration():
        paths = [*store.directory.rglob("*.toml"), store.directory / "deployment.json"]
        return {path: path.read_text() for path in paths}

    former_configuration = read_configuration()
    assert expected_message in run_refused_command(store, "cluster", "up", store.directory, option)
    assert read_configuration() == former_configuration


def test_directory_on_the_search_path_is_not_taken_for_etcd(start_cluster, tmp_path):
    (tmp_path / "etcd").mkdir()
    cluster = start_cluster(environment={"PATH": f"{tmp_path}:{os.environ['PATH']}"})
    assert cluster.get_status()["healthy_voter_count"] == 7


def test_refused_user_leaves_no_new_directory(store, tmp_path):
    """Regression test for D108."""
    for directory in (tmp_path, tmp_path / "new", f"{tmp_path}/new/nested/ada/"):
        arguments = ("user", "add", "ada", "--role=owner", "--output-directory", directory)
        assert "must be reader" in run_refused_command(store, *arguments)
        assert not list(tmp_path.iterdir())


def test_user_directory_is_kept_and_a_wrong_key_is_named(store, tmp_path):
    store.run_command("user", "add", "grace", "--role=reader", "--output-directory", tmp_path)
    former_certificate = (tmp_path / "ca.crt").read_text()
    arguments = ("cluster", "up", tmp_path, "--machines=7")
    assert "use an empty directory" in run_refused_command(store, *arguments)
    assert (tmp_path / "ca.crt").read_text() == former_certificate

    run_program("openssl", "genpkey", "-algorithm", "ed25519", "-out", tmp_path / "user.key")
    assert "user.key" in run_refused_command(store, "status", "--config", tmp_path / "client.toml")


def test_printed_export_line_survives_the_shell(tmp_path):
    cluster = Cluster(tmp_path / "a b's \"$store")
    try:
        options = ("--machines=7", "--only=machine-00", "--no-wait")
        export_line = cluster.run_command("cluster", "up", cluster.directory, *options).stderr
    finally:
        cluster.stop_cluster()
    result = run_program("sh", "-c", export_line + 'printf %s "$FIDELIS_CONFIG"')
    assert Path(result.stdout) == cluster.config_path
    shutil.rmtree(cluster.directory)


@pytest.mark.parametrize("command", ["ingest", "withdraw"])
def test_help_sorts_excluded_options(command):
    help_text = run_program(get_program_path(), command, "--help").stdout
    name_lists = [text.split() for text in re.findall(r"Excludes:((?: \S+)+)", help_text)]
    assert max(map(len, name_lists)) >= 3
    assert name_lists == list(map(sorted, name_lists))


def test_command_reference_is_current():
    root = Path(__file__).parents[2]
    generator = (sys.executable, root / "tools/command_reference.py", get_program_path("fidelis"))
    expected = subprocess.check_output(generator, text=True)
    assert (root / "docs/reference/commands.md").read_text() == expected, "run `make docs`"
