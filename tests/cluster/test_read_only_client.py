"""A client whose configuration is in a directory that it cannot write."""

import os
from pathlib import Path

import pytest

from harness import run_program, wait_until
from harness.deployment import read_server_config


@pytest.mark.parametrize("has_home", [True, False])
def test_client_survives_the_rack_of_its_coordinators(start_cluster, tmp_path, has_home):
    """Regression test for H126. Not even root can replace a directory by the saved file."""
    cluster = start_cluster(machine_count=7, rack_count=7)
    address = read_server_config(cluster, "machine-00", "coordinator")["advertise_address"]
    tls_table = "".join(cluster.config_path.read_text().partition("[tls]")[1:])
    config_path = cluster.directory / "user.toml"
    config_path.write_text(f'coordinators = ["{address}"]\n{tls_table}')
    Path(f"{config_path}.coordinators").mkdir()
    shared_directory = Path(f"/var/tmp/fidelis-{os.geteuid()}")
    cache_directory = tmp_path / ".cache/fidelis" if has_home else shared_directory
    environment = {**os.environ, "HOME": str(tmp_path) if has_home else "/dev/null"}

    def list_cache_files():
        run_program(cluster.program_path, "batches", "--config", config_path, env=environment)
        paths = cache_directory.glob("*.coordinators")
        return [path for path in paths if path.read_text().startswith(f"# For {address}\n")]

    (path,) = wait_until(list_cache_files)
    try:
        cluster.kill_machines(cluster.get_rack_machines("rack-0"))
        assert list_cache_files() == [path]
    finally:
        path.unlink()
