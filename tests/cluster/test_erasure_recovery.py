"""An erasure that is unfinished when the catalog is lost."""

import shutil
import signal

from harness import wait_until
from harness.private_records import predict_records
from harness.small_vcf import write_small_vcf


def lose_catalog(cluster):
    cluster.kill_machines(cluster.get_machine_names())
    for directory in cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(directory)


def test_stripe_survives_an_erasure_that_wrote_no_parity(start_cluster, tmp_path):
    cluster = start_cluster(
        coordinator_options={"maintenance.erasure_delay_seconds": 0},
        environment={"FIDELIS_FAILPOINT_DIRECTORY": str(tmp_path)},
    )
    cluster.ingest_batch("only", write_small_vcf(tmp_path / "only.vcf", ["A", "B"]), wait=True)
    expected = predict_records(cluster, ["A"], "-s", "B")
    # A stripe on 7 machines has one data chunk, which the erasure writes first.
    (tmp_path / "erasure_after_chunk_write").write_text("pause")
    cluster.run_command("withdraw", "--yes", "A")
    wait_until((tmp_path / "erasure_after_chunk_write.hit").exists)
    lose_catalog(cluster)

    def list_rewritten_chunks(stripe_index, slot_index):
        pattern = f"machines/*/chunks/*/*-{stripe_index}-{slot_index}-primary-[1-9]*.chunk"
        return list(cluster.directory.glob(pattern))

    machine = next(
        path.parts[-4]
        for path in list_rewritten_chunks("*", 0)
        if not list_rewritten_chunks(path.name.split("-")[1], 1)
    )
    # Full disks keep maintenance from adding parity before that machine's disk is lost.
    cluster.start_cluster(f"--node-option=reserved_bytes={2**62}")
    cluster.run_command("admin", "recover-catalog")
    cluster.stop_cluster()
    cluster.wipe_machines([machine])
    cluster.start_cluster("--node-option=reserved_bytes=")
    assert cluster.view_records() == expected
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["has_erased_cells"]
    assert cluster.view_records() == expected


def test_recovered_erasure_waits_for_a_machine_that_is_down(start_cluster, tmp_path):
    cluster = start_cluster(machine_count=8)
    cluster.ingest_batch("only", write_small_vcf(tmp_path / "only.vcf", ["A", "B"]), wait=True)
    old_chunk_path = next(cluster.directory.glob("machines/*/chunks/*/*-0-primary-0-*.chunk"))
    machine = old_chunk_path.parts[-4]
    cluster.kill_machines([machine])
    cluster.run_command("withdraw", "--yes", "A")
    cluster.wait_for_chunks()
    lose_catalog(cluster)
    cluster.start_cluster("--only", ",".join(set(cluster.get_machine_names()) - {machine}))
    cluster.run_command("admin", "recover-catalog")
    cluster.wait_for_chunks()
    erasure = cluster.get_status()["erasure"]
    assert old_chunk_path.exists()
    assert (erasure["has_erased_cells"], erasure["unconfirmed_node_count"]) == (False, 1)

    cluster.start_cluster()
    wait_until(lambda: cluster.get_status()["erasure"]["has_erased_cells"])
    assert not old_chunk_path.exists()


def test_drain_fails_while_the_machine_keeps_unlisted_chunks(start_cluster, tmp_path):
    cluster = start_cluster(
        machine_count=8,
        nodes_per_machine=2,
        coordinator_options={"ingest_timeout_seconds": 3600},
        environment={"FIDELIS_FAILPOINT_DIRECTORY": str(tmp_path)},
    )
    input_path = write_small_vcf(tmp_path / "input.vcf", ["A", "B"])
    (tmp_path / "ingest.before_commit").write_text("kill")
    assert cluster.run_command("ingest", "--batch=lost", input_path, check=False).returncode < 0
    cluster.ingest_batch("kept", write_small_vcf(tmp_path / "kept.vcf", ["C"]))
    lose_catalog(cluster)
    cluster.start_cluster()
    cluster.run_command("admin", "recover-catalog")
    cluster.wait_for_chunks()
    [attempt_id] = cluster.get_status()["erasure"]["unlisted_attempt_ids"]
    pattern = f"{attempt_id}-*.chunk"
    machine = next(cluster.directory.glob(f"machines/*/chunks/*/{pattern}")).parts[-4]
    directory = cluster.get_machine_directory(machine) / "chunks"
    unlisted_paths = set(directory.rglob(pattern))

    result = cluster.run_command("admin", "drain", machine, check=False)
    assert set(directory.rglob("*.chunk")) == unlisted_paths
    assert result.returncode == 1
    assert pattern in result.stderr

    # The unlisted chunks of the other machines do not concern this drain.
    for path in unlisted_paths:
        path.unlink()
    cluster.run_command("admin", "scrub")
    cluster.run_command("admin", "drain", machine)
    assert cluster.get_status()["erasure"]["unlisted_attempt_ids"] == [attempt_id]


def test_erasure_ends_a_build_of_the_former_cells(start_cluster, tmp_path):
    """Regression test for S70."""
    cluster = start_cluster(environment={"FIDELIS_FAILPOINT_DIRECTORY": str(tmp_path)})
    (tmp_path / "build_after_transposition").write_text("pause")
    cluster.ingest_batch("only", write_small_vcf(tmp_path / "only.vcf", ["A", "B"]))
    wait_until((tmp_path / "build_after_transposition.hit").exists)

    def list_former_files():
        return list(cluster.directory.glob(f"machines/*/chunks/*/*-secondary-{1 << 31}-*"))

    # The node's inventory lists this file.
    assert [path.suffix for path in list_former_files()].count(".partial") == 1
    cluster.run_command("withdraw", "--yes", "A")

    def has_rewritten_stripes():
        cluster.run_command("wait", "--timeout=2", check=False)
        return cluster.get_status()["erasure"]["pending_stripe_count"] == 0

    wait_until(has_rewritten_stripes, timeout=180)
    assert not cluster.get_status()["erasure"]["has_erased_cells"]
    cluster.signal_machines(cluster.get_machine_names(), signal.SIGCONT)
    wait_until(lambda: cluster.get_status()["erasure"]["has_erased_cells"], timeout=180)
    assert not list_former_files()
