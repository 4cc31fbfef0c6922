"""All machines lose their power and unsynced writes during a restore, a restripe or an erasure."""

import os
import re
import subprocess

import pytest
from faulty_cluster import get_machine_name
from scenario import TIMEOUT_SECONDS
from shim_control import MachineShim

from harness import REPOSITORY_DIRECTORY, get_program_path, wait_until
from harness.backups import ingest_samples, list_samples, read_answers
from harness.chunk_files import list_chunks
from harness.vcf_text import GENOTYPE_LINE, write_vcf_with_header

QUERIES = ("view", "count")
GROWN_MACHINE_COUNT = 10


class PowerSwitch:
    def __init__(self, start_cluster, directory):
        self.failpoint_directory = directory / "failpoints"
        self.failpoint_directory.mkdir()
        self.shims = {
            name: MachineShim(directory / "faults" / name, 0)
            for name in map(get_machine_name, range(GROWN_MACHINE_COUNT))
        }
        self.cluster = start_cluster(
            coordinator_options={"maintenance.erasure_delay_seconds": 0},
            environment={
                "LD_PRELOAD": str(get_program_path("libfidelis_fault_shim.so")),
                "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
                "FIDELIS_FAULT_DIRECTORY": str(directory / "faults"),
                "FIDELIS_FAILPOINT_DIRECTORY": str(self.failpoint_directory),
            },
        )

    def cut_power(self):
        machines = self.cluster.get_machine_names()
        self.cluster.kill_machines(machines)
        for machine in machines:
            self.shims[machine].drop_unsynced_changes()
        self.cluster.start_cluster()

    def cut_power_at(self, failpoint, *arguments):
        (self.failpoint_directory / failpoint).write_text("pause")
        hit_path = self.failpoint_directory / f"{failpoint}.hit"
        with self.cluster.start_command(*arguments, stderr=subprocess.PIPE) as process:
            try:
                wait_until(lambda: hit_path.exists() or process.poll() is not None, TIMEOUT_SECONDS)
            finally:
                process.kill()
            assert hit_path.exists(), process.communicate()
        self.cut_power()

    def assert_all_failpoints_hit(self, prefix):
        texts = (path.read_text() for path in (REPOSITORY_DIRECTORY / "src").rglob("*.cc"))
        names = {
            n for text in texts for n in re.findall(rf'hit_failpoint\("({prefix}[._]\w+)', text)
        }
        assert {path.stem for path in self.failpoint_directory.glob("*.hit")} == names


@pytest.fixture
def switch(start_cluster, directory):
    return PowerSwitch(start_cluster, directory)


def fill_store(cluster, directory):
    for name in ("a", "b"):
        ingest_samples(cluster, directory, name, "--unlisted", "reference")
    cluster.run_command("withdraw", "--yes", "a3", "--keep-info", "MQ")
    cluster.wait_for_chunks()
    return read_answers(cluster, *QUERIES)


def test_power_fails_at_each_step_of_a_restore(switch, start_cluster, directory):
    """Regression test for T13."""
    source, cluster = start_cluster(), switch.cluster
    answers = fill_store(source, directory)
    first_samples = list_samples(source, "--batch=a")
    source.run_command("backup", "create", directory / "backup")
    source.stop_cluster()
    restore = ("backup", "restore", directory / "backup", "--yes")
    for failpoint, samples in (
        ("restore.withdrawal_imported", []),
        ("restore.before_commit", []),
        ("restore.batch_imported", first_samples),
    ):
        switch.cut_power_at(failpoint, *restore)
        assert list_samples(cluster) == samples
    cluster.run_command(*restore)
    switch.cut_power()
    assert read_answers(cluster, *QUERIES) == answers

    cluster.stop_cluster()
    for chunk in list_chunks(cluster):
        chunk.path.unlink()
    cluster.start_cluster()
    switch.cut_power_at("restore.chunk_written", *restore, "--damaged-only")
    cluster.run_command(*restore, "--damaged-only")
    switch.cut_power()
    assert read_answers(cluster, *QUERIES) == answers
    switch.assert_all_failpoints_hit("restore")


def test_power_fails_at_each_step_of_a_restripe(switch, directory):
    """Regression test for T13."""
    cluster = switch.cluster
    answers = fill_store(cluster, directory)
    former_stripes = {chunk.stripe for chunk in list_chunks(cluster)}
    cluster.machine_count = GROWN_MACHINE_COUNT
    cluster.start_cluster()
    for failpoint, batch_name in (
        ("restripe.planned", "a"),
        ("restripe_after_begin", "a"),
        ("restripe.begun", "a"),
        ("restripe.before_commit", "a"),
        ("restripe_before_transaction", "a"),
        ("restripe_after_transaction", "a"),
        ("restripe.after_commit", "b"),
    ):
        switch.cut_power_at(failpoint, "admin", "restripe", "--yes", "--batch", batch_name)
        assert read_answers(cluster, *QUERIES) == answers
    cluster.run_command("admin", "restripe", "--yes")
    wait_until(
        lambda: not former_stripes & {chunk.stripe for chunk in list_chunks(cluster)},
        TIMEOUT_SECONDS,
    )
    switch.cut_power()
    assert read_answers(cluster, *QUERIES) == answers
    switch.assert_all_failpoints_hit("restripe")


def test_power_fails_before_the_replacement_of_a_manifest(switch, directory):
    """The replacement's pages are written, and nothing refers to them yet (S44)."""
    cluster = switch.cluster
    header = [
        "##contig=<ID=chr1,length=10000000>",
        GENOTYPE_LINE,
        '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">',
    ]
    records = ["chr1 100 . A <*> . . . GT:LEN 0/0:3000000 0/0:200000"]
    path = write_vcf_with_header(directory / "a.vcf", header, ["gone", "kept"], records, "4.5")
    cluster.ingest_batch("a", path, wait=True)
    failpoint_path = switch.failpoint_directory / "maintenance_before_manifest_replacement"
    failpoint_path.write_text("pause")
    cluster.run_command("withdraw", "--yes", "gone", "--keep-info=none")
    wait_until(failpoint_path.with_suffix(".hit").exists, TIMEOUT_SECONDS)
    switch.cut_power()

    def count_rows():
        return [len(cluster.view_records(f"-rchr1:{end}-{end}")) - 1 for end in (200_099, 200_100)]

    assert count_rows() == [1, 0]
    cluster.wait_for_chunks()
    assert count_rows() == [1, 0]
    assert list_samples(cluster) == ["kept"]
    assert cluster.get_status()["erasure"]["is_complete"]
