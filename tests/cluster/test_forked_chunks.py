"""Two histories of a catalog must not put different contents under one chunk name."""

import shutil
import signal

from harness import run_program, wait_until
from harness.ingest_parts import PartedBatch
from harness.literal_batches import write_literal_batch


def list_chunk_files(cluster, pattern="*"):
    return set(cluster.directory.glob(f"machines/*/chunks/*/{pattern}.chunk"))


def kill_all_machines(cluster):
    # Twice, because a coordinator may start an etcd member during the first pass.
    for _ in range(2):
        cluster.kill_machines(cluster.get_machine_names())


def test_repair_keeps_the_chunks_of_another_history(cluster, tmp_path):
    batch = PartedBatch(cluster)
    for number in (1, 2):
        records = [f"{number}00 A G . . GT 1/1 0/1"]
        batch.paths.append(write_literal_batch(tmp_path / f"{number}.vcf", ["A", "B"], records))
    batch.ingest_part(1)
    cluster.wait_for_chunks()
    common_paths = list_chunk_files(cluster)
    cluster.stop_cluster()
    shutil.copytree(cluster.directory / "machines", tmp_path / "fork")

    cluster.start_cluster()
    batch.ingest_part(2)
    cluster.stop_cluster()
    foreign_path = min(list_chunk_files(cluster, "*-1-primary-*") - common_paths)
    foreign_content = foreign_path.read_bytes()
    shutil.rmtree(cluster.directory / "machines")
    shutil.move(tmp_path / "fork", cluster.directory / "machines")

    cluster.start_cluster()
    batch.ingest_part(2)
    cluster.wait_for_chunks()
    cluster.stop_cluster()
    # The chunk is lost, and every machine that could take it has the other history's.
    stripe_pattern = foreign_path.name.partition("-1-primary-")[0] + "-?-primary-*"
    (lost_path,) = list_chunk_files(cluster, foreign_path.stem)
    lost_path.unlink()
    directories = set(cluster.directory.glob("machines/*/chunks/*/")) - {
        path.parent for path in list_chunk_files(cluster, stripe_pattern)
    }
    foreign_paths = {directory / foreign_path.name for directory in directories} - {lost_path}
    assert len(foreign_paths) == 3
    for path in foreign_paths:
        path.write_bytes(foreign_content)
    machines = set(cluster.get_machine_names()) - {lost_path.parents[2].name}
    cluster.start_cluster("--only", ",".join(sorted(machines)))

    def has_tried_repair():
        repair = cluster.get_status()["repair"]
        return repair["failed_transfer_count"] or repair.get("repaired_parity", {}).get(
            "chunk_count"
        )

    wait_until(has_tried_repair)
    cluster.start_cluster()
    cluster.wait_for_chunks()
    assert foreign_paths <= list_chunk_files(cluster)
    assert {path.read_bytes() for path in foreign_paths} == {foreign_content}
    batch.run_ingest("--commit")
    cluster.wait_for_chunks()
    assert not foreign_paths & list_chunk_files(cluster)


def test_old_catalog_does_not_reissue_an_erasure_version(start_cluster, tmp_path):
    cluster = start_cluster(
        environment={"FIDELIS_FAILPOINT_DIRECTORY": str(tmp_path)},
        coordinator_options={
            "maintenance.erasure_delay_seconds": 3600,
            "maintenance.max_transfers": 1,
        },
    )
    machines = cluster.get_machine_names()
    path = write_literal_batch(tmp_path / "a.vcf", ["A", "B", "C"], ["1 A G . . GT 0/1 1/1 0/1"])
    cluster.ingest_batch("a", path, wait=True)
    cluster.run_command("withdraw", "--yes", "A")
    cluster.signal_machines(machines, signal.SIGSTOP)
    for machine in machines:
        etcd_directory = cluster.get_machine_directory(machine) / "etcd"
        run_program("cp", "-a", "--sparse=always", etcd_directory, tmp_path / machine)
    cluster.signal_machines(machines, signal.SIGCONT)

    (tmp_path / "erasure_after_chunk_write").write_text("pause")
    with cluster.start_command("wait", "--timeout=60") as process:
        wait_until((tmp_path / "erasure_after_chunk_write.hit").exists)
        process.kill()
    kill_all_machines(cluster)
    (erased_path,) = list_chunk_files(cluster, "*-primary-[1-9]*")
    # Like a chunk on an absent machine, it cannot refuse another content.
    erased_path.unlink()
    for machine in machines:
        etcd_directory = cluster.get_machine_directory(machine) / "etcd"
        shutil.rmtree(etcd_directory)
        shutil.move(tmp_path / machine, etcd_directory)

    cluster.start_cluster("--no-wait")
    cluster.run_command("admin", "recover-catalog")
    cluster.run_command("withdraw", "--yes", "B")
    cluster.wait_for_chunks()
    assert not list_chunk_files(cluster, erased_path.stem.rpartition("-")[0] + "-*")
    assert cluster.get_status()["erasure"]["has_erased_cells"]
    assert cluster.view_records("-H")[0].split()[9:] == ["0/1"]
