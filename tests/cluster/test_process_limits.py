"""Defaults follow the limits of the process's own cgroup."""

import pytest

from harness import Cluster, get_program_path, run_program
from harness.deployment import read_server_config

MEMORY_LIMIT_BYTES = 560 << 20


def test_defaults_follow_a_nested_cgroup(tmp_path):
    """The cgroup is a directory of plain files, which a private mount namespace puts in effect."""
    if run_program("unshare", "--mount", "true", check=False).returncode != 0:
        pytest.skip("mount namespaces need root")
    job_directory = tmp_path / "cgroups" / "job"
    (job_directory / "step").mkdir(parents=True)
    (job_directory / "memory.max").write_text(f"{MEMORY_LIMIT_BYTES}\n")
    (job_directory / "cpu.max").write_text("100000 100000\n")
    (tmp_path / "cgroup").write_text("0::/job/step\n")
    (tmp_path / "mountinfo").write_text(f"2 1 0:1 / {tmp_path}/cgroups rw - cgroup2 cgroup2 rw\n")
    script = (
        'for name in cgroup mountinfo; do mount -n --bind $name /proc/$$/$name; done; exec "$@"'
    )
    cluster = Cluster(tmp_path / "cluster")
    command = [get_program_path(), "cluster", "up", cluster.directory, "--machines=7"]
    try:
        run_program("unshare", "--mount", "sh", "-ec", script, "sh", *command, cwd=tmp_path)
    finally:
        cluster.run_command("cluster", "down", cluster.directory, check=False)
    config = read_server_config(cluster, "machine-00", "node-0")
    assert config["cache_size_bytes"] == MEMORY_LIMIT_BYTES // 8 // 7
    assert config["io_thread_count"] == 1
