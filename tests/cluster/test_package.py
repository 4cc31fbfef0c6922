"""The bundle and the .deb, unpacked outside the checkout."""

import contextlib
import json
import re
import shutil
import subprocess

import pytest

from harness import (
    Cluster,
    Cohort,
    get_program_path,
    read_bcftools_records,
    run_program,
    split_records,
    wait_until,
)

BUILD_DIRECTORY = get_program_path().parents[1]
COHORT = Cohort(samples_per_batch=40, site_count=400)
# Neither etcd nor any other program is on this path.
BARE_ENVIRONMENT = {"PATH": "/nonexistent"}

pytestmark = pytest.mark.skipif(
    BUILD_DIRECTORY.name != "release", reason="only the release build is packaged"
)


def build_package(generator, directory, pattern):
    run_program(
        "cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-G", generator, "-B", directory
    )
    (package,) = directory.glob(pattern)
    return package


def check_both_directions(run_command, batch):
    run_command("ingest", "--batch=first", batch)
    run_command("wait", "--timeout=300")
    sample = COHORT.get_sample_names()[7]
    for selection in (["-r", "chr17:43000000-43200000"], ["-s", sample]):
        records = split_records(run_command("view", *selection).stdout)
        assert len(records) > 1 and records == read_bcftools_records(*selection, batch)


def test_debian_package_runs_a_local_cluster(tmp_path):
    root = tmp_path / "root"
    run_program("dpkg-deb", "--extract", build_package("DEB", tmp_path, "*.deb"), root)
    program = root / "opt/fidelis/bin/fidelis"
    assert str((root / "usr/bin/fidelis").readlink()) == "/opt/fidelis/bin/fidelis"
    for unit in ("fidelis-node@.service", "fidelis-coordinator.service"):
        assert (
            "ExecStart=/opt/fidelis/bin/fidelis "
            in (root / "lib/systemd/system" / unit).read_text()
        )
    libraries = dict(re.findall(r"(\S+) => (\S+)", run_program("ldd", program).stdout))
    host_libraries = {name for name, path in libraries.items() if not path.startswith(str(root))}
    assert host_libraries <= {"libc.so.6", "libm.so.6", "libresolv.so.2"}

    directory = tmp_path / "cluster"
    environment = {**BARE_ENVIRONMENT, "FIDELIS_CONFIG": str(directory / "client.toml")}

    def run_command(*arguments):
        return run_program(program, *arguments, env=environment)

    run_command("cluster", "up", directory, "--machines=7")
    try:
        check_both_directions(run_command, COHORT.write_batch(tmp_path))
    finally:
        run_command("cluster", "down", directory)
    shutil.rmtree(tmp_path)


def reserve_base_port(directory):
    """A stopped local cluster keeps a block of 64 free ports from other tests."""
    cluster = Cluster(directory)
    cluster.start_cluster("--only=machine-00", "--no-wait")
    cluster.stop_cluster()
    return json.loads((directory / "deployment.json").read_text())["machines"][0]["nodes"][0][
        "port"
    ]


def test_bundle_runs_hosts_from_an_inventory(tmp_path):
    shutil.unpack_archive(build_package("TGZ", tmp_path, "*.tar.gz"), tmp_path / "bundle")
    (program,) = tmp_path.glob("bundle/*/bin/fidelis")
    site = tmp_path / "site"
    environment = {**BARE_ENVIRONMENT, "FIDELIS_CONFIG": str(site / "client.toml")}

    def run_command(*arguments):
        return run_program(program, *arguments, env=environment)

    inventory = tmp_path / "hosts"
    inventory.write_text(
        "".join(
            f"host{index} 127.0.0.{index} {tmp_path}/disk{index}a {tmp_path}/disk{index}b\n"
            for index in range(1, 8)
        )
    )
    run_command(
        "cluster",
        "configure",
        inventory,
        f"--output-directory={site}",
        f"--state-directory={tmp_path}/state",
        f"--base-port={reserve_base_port(tmp_path / 'ports')}",
        # The hosts share one loopback address for metrics.
        '--node-option=metrics_address=""',
        '--coordinator-option=metrics_address=""',
    )
    shutil.move(site / "config", tmp_path / "etc")
    with contextlib.ExitStack() as stack:
        for config in tmp_path.glob("etc/*/*.toml"):
            command = [program, config.stem.partition("-")[0], "--config", config]
            stack.callback(
                stack.enter_context(subprocess.Popen(command, env=BARE_ENVIRONMENT)).terminate
            )
        wait_until(
            lambda: json.loads(run_command("status", "--json").stdout)["live_machine_count"] == 7
        )
        check_both_directions(run_command, COHORT.write_batch(tmp_path))
    shutil.rmtree(tmp_path)
