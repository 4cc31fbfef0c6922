"""P1, DUR1: after `ingest` exits with 0, the batch survives any 3 machine losses.

An ingest is killed after its commit and before its acknowledgment, and one disk fails. The ingest
is repeated, as documented, and exits with 0. Then 3 disks fail.
With --control, there is no first ingest. The same number of disks fails at the same times.
"""

import os
import shutil
import signal

from common import IS_CONTROL, get_last_line, require_condition, run_reproducer

from harness import Cluster, read_bcftools_records, split_records, wait_until
from harness.deployment import end_servers
from harness.small_vcf import write_small_vcf

OPTIONS = ["--batch=week", "--threads=2", "--samples-per-tile=2", "--position-fields=GT"]


def list_primary_holders(cluster):
    """Returns the machines of the only stripe's primaries: the tile's, then those of parity."""
    paths = sorted(cluster.directory.glob("machines/*/chunks/*/*-primary-*"), key=os.path.basename)
    require_condition(len(paths) == 5, f"{paths=}")
    tile_path = max(paths[:2], key=os.path.getsize)
    return [path.parts[-4] for path in (tile_path, *paths[2:])]


def destroy_disks(cluster, machines):
    end_servers(cluster, machines, "node-*", signal.SIGKILL)
    for machine in machines:
        shutil.rmtree(cluster.get_machine_directory(machine) / "chunks")


def kill_ingest_before_acknowledgment(cluster, path, failpoint_path):
    failpoint_path.write_text("pause")
    with cluster.start_command("ingest", *OPTIONS, path) as process:
        wait_until(failpoint_path.with_suffix(".hit").exists, description="the commit")
        process.kill()
    require_condition(process.returncode != 0, "the first ingest was acknowledged")


def check_promise(directory):
    path = write_small_vcf(directory / "week.vcf", ["A", "B"], site_count=9000)
    environment = {"FIDELIS_FAILPOINT_DIRECTORY": str(directory)}
    with Cluster(directory / "cluster", 10, environment=environment) as cluster:
        if IS_CONTROL:
            destroy_disks(cluster, ["machine-09"])
        else:
            kill_ingest_before_acknowledgment(cluster, path, directory / "commit_after_records")
            *victims, first_victim = list_primary_holders(cluster)
            destroy_disks(cluster, [first_victim])
            cluster.signal_machines(cluster.get_machine_names(), signal.SIGCONT)
        result = cluster.run_command("ingest", *OPTIONS, path)
        margin = cluster.get_status()["margin"]
        destroy_disks(cluster, list_primary_holders(cluster)[:3] if IS_CONTROL else victims)
        view = cluster.run_command("view", "--threads=2", check=False)
        if view.returncode == 0 and split_records(view.stdout) == read_bcftools_records(path):
            return []
        repeat = cluster.run_command("ingest", *OPTIONS, path, check=False)
        return [
            f"the ingest exits with 0 at {margin=} ({get_last_line(result.stderr)})",
            f"after 3 losses margin={cluster.get_status()['margin']}",
            f"a further repeat exits with {repeat.returncode}",
            get_last_line(view.stderr),
        ]


run_reproducer(check_promise)
