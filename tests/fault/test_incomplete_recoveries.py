"""Recoveries that follow one with --allow-incomplete."""

import shutil
import signal
import time

import pytest

from harness import Cluster, wait_until
from harness.catalog_faults import (
    lose_and_recover_catalog,
    recover_and_resume,
    restart_without_etcd_data,
)
from harness.chunk_files import list_chunk_files
from harness.command_results import get_last_line, try_command
from harness.deployment import end_servers
from harness.errors import require_condition
from harness.modes import IS_CONTROL
from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.timeout(900)


COMMANDS = ["samples", "samples --freeze release", "view -H -r chr1:100", "count -H -r chr1:100"]


def read_answers(cluster):
    results = {text: cluster.run_command(*text.split(), check=False) for text in COMMANDS}
    return {text: result.stdout.split() or result.stderr for text, result in results.items()}


def test_dropped_batch_stays_dropped(directory):
    """Regression test for W45. A recovery restores a batch that an earlier recovery had dropped.

    `recover-catalog --allow-incomplete` drops a batch whose chunks are on nodes that are down. They
    return, the batch is ingested again, one of its samples is withdrawn, and a freeze is created. A
    later recovery, with every machine and without that option, must change no answer. In the
    control, no node is down during the first recovery.
    """
    path = write_small_vcf(directory / "week.vcf", ["kept", "withdrawn"])
    with Cluster(directory / "cluster", 9) as cluster:
        # Without the second layout, the only stripe is on 5 machines.
        cluster.run_command("admin", "pause-maintenance")
        cluster.ingest_batch("week", "--threads=2", "--samples-per-tile=2", path)
        chunk_paths = cluster.directory.glob("machines/*/chunks/*/*.chunk")
        holders = sorted({chunk_path.parts[-4] for chunk_path in chunk_paths})
        require_condition(len(holders) <= 5, f"{holders=}")

        restart_without_etcd_data(cluster)
        if not IS_CONTROL:
            end_servers(cluster, holders, "node-*", signal.SIGKILL)
        result = recover_and_resume(cluster, "--allow-incomplete")
        print(f"first recovery: {result.stdout}{result.stderr}")
        cluster.start_cluster()
        result = cluster.run_command("admin", "recover-catalog")
        print(f"with every machine: {result.stdout}{result.stderr}")
        print(f"batches={cluster.run_command('batches').stdout!r}")

        cluster.ingest_batch("week", "--threads=2", "--samples-per-tile=2", path)
        cluster.run_command("withdraw", "--yes", "withdrawn")
        cluster.run_command("freeze", "create", "release")
        cluster.wait_for_chunks(60)
        expected = read_answers(cluster)
        require_condition(expected["samples"] == ["kept"], f"{expected=}")

        restart_without_etcd_data(cluster)
        result = cluster.run_command("admin", "recover-catalog")
        print(f"second recovery: {result.stdout}{result.stderr}")
        cluster.wait_for_chunks(60)
        violations = [
            f"`{text}` returns {answer}, expected {expected[text]}"
            for text, answer in read_answers(cluster).items()
            if answer != expected[text]
        ]
        assert not violations


def test_accepted_loss_allows_later_recoveries(directory):
    """Regression test for D28. A batch whose loss was accepted stops every later recovery once it
    is replaced.

    An incomplete recovery leaves a batch out, and its remaining sample is ingested from another
    file. docs/reference/catalog-recovery.md says that the accepted loss stops no later recovery.
    The control does not ingest the sample again.
    """
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("lost", write_small_vcf(directory / "lost.vcf", ["X", "Y"]))
        cluster.run_command("withdraw", "--yes", "X")
        cluster.stop_cluster()
        for path in list_chunk_files(cluster):
            path.unlink()
        lose_and_recover_catalog(cluster, "--allow-incomplete")
        if not IS_CONTROL:
            cluster.ingest_batch("again", write_small_vcf(directory / "again.vcf", ["Y"]))
        refusal_count = 0
        for _ in range(2):
            try:
                lose_and_recover_catalog(cluster)
            except RuntimeError as error:
                assert "--allow-incomplete" in str(error)
                print(error)
                refusal_count += 1
                cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
    assert refusal_count == 0, f"{refusal_count=} of 2 later recoveries"


def test_parts_named_as_lost_batch_are_kept(directory):
    """Regression test for L38. A recovery silently drops finished parts whose batch has the name of
    a lost one.

    An incomplete recovery leaves the batch "week" out, and it is ingested again in parts. Those
    must survive a recovery before their commit. The control gives the parts another batch name.
    """
    paths = [
        write_small_vcf(directory / f"{contig}.vcf", ["A", "B"], contig=contig)
        for contig in ("chr1", "chr2")
    ]
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("week", *paths)
        cluster.stop_cluster()
        for path in list_chunk_files(cluster):
            path.unlink()
        lose_and_recover_catalog(cluster, "--allow-incomplete")
        batch_name = "other" if IS_CONTROL else "week"
        for number, path in enumerate(paths, 1):
            cluster.ingest_batch(batch_name, f"--part={number}/2", path)
        print(lose_and_recover_catalog(cluster))
        exit_code = try_command(cluster, "ingest", "--batch", batch_name, "--commit").returncode
    assert exit_code == 0, f"the commit of 2 finished parts has {exit_code=}"


def test_reused_sample_name_is_not_withdrawn(directory):
    """Regression test for L37. A recovery erases a sample that was ingested with
    --allow-reused-names.

    X is withdrawn from a batch of X and Y, which an incomplete recovery then leaves out. The file
    is ingested again with --allow-reused-names, and the next recovery must keep both samples. The
    control only restarts the cluster.
    """
    with Cluster(directory / "cluster") as cluster:
        path = write_small_vcf(directory / "lost.vcf", ["X", "Y"])
        cluster.ingest_batch("lost", path)
        cluster.run_command("withdraw", "--yes", "X")
        cluster.stop_cluster()
        for chunk_path in list_chunk_files(cluster):
            chunk_path.unlink()
        lose_and_recover_catalog(cluster, "--allow-incomplete")
        options = []
        cluster.ingest_batch("later", "--allow-reused-names", path, wait=True)
        expected = cluster.run_command("samples").stdout.split()
        if IS_CONTROL:
            cluster.stop_cluster()
            cluster.start_cluster()
        else:
            print(lose_and_recover_catalog(cluster, *options))
        samples = cluster.run_command("samples").stdout.split()
    assert samples == expected, f"{samples=}, {expected=}"


def test_renamed_batch_keeps_manifest(directory):
    """Regression test for L39. A batch that a recovery renames while its chunks are absent can
    never return.

    An incomplete recovery leaves "week" out, and other samples are ingested under that name. After
    a second recovery the chunks return, so the third must restore them. The control omits the
    second.
    """
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("week", write_small_vcf(directory / "a.vcf", ["A"]), wait=True)
        cluster.stop_cluster()
        contents = {path: path.read_bytes() for path in list_chunk_files(cluster)}
        for path in contents:
            path.unlink()
        lose_and_recover_catalog(cluster, "--allow-incomplete")
        cluster.ingest_batch("week", write_small_vcf(directory / "b.vcf", ["B"]))
        if not IS_CONTROL:
            lose_and_recover_catalog(cluster, "--allow-incomplete")
        cluster.stop_cluster()
        for path, content in contents.items():
            path.write_bytes(content)
        print(lose_and_recover_catalog(cluster))
        samples = sorted(cluster.run_command("samples").stdout.split())
    assert samples == ["A", "B"], f"with every chunk and record back, {samples=}"


def test_returned_withdrawal_applies(directory):
    """Regression test for W59. A recovery with every record ignores a withdrawal that an earlier
    one had lacked.

    The record of a withdrawal is absent during `recover-catalog --allow-incomplete`, and the next
    event is present. Another sample of the batch is withdrawn. The record returns, the catalog
    stops, and the second recovery exits with 0 and no warning. The record's files are moved away.
    In the control no other sample is withdrawn.
    """
    path = write_small_vcf(directory / "week.vcf", ["kept", "first", "second"])
    with Cluster(directory / "cluster", nodes_per_machine=1) as cluster:
        cluster.ingest_batch("week", "--threads=2", path, wait=True)
        cluster.run_command("admin", "pause-maintenance")
        pattern = "machines/*/chunks/*/records/event.*.record"
        earlier_paths = set(cluster.directory.glob(pattern))
        cluster.run_command("withdraw", "--yes", "first")
        record_paths = set(cluster.directory.glob(pattern)) - earlier_paths
        cluster.run_command("freeze", "create", "paper")

        cluster.stop_cluster()
        for record_path in record_paths:
            record_path.rename(directory / record_path.parts[-5])
        restart_without_etcd_data(cluster)
        for record_path in []:
            end_servers(cluster, [record_path.parts[-5]], record_path.parts[-3], signal.SIGKILL)
        result = recover_and_resume(cluster, "--allow-incomplete")
        require_condition("sequence=2" in result.stderr, result.stderr)
        if not IS_CONTROL:
            cluster.run_command("withdraw", "--yes", "second")

        cluster.stop_cluster()
        for record_path in record_paths:
            (directory / record_path.parts[-5]).rename(record_path)
        cluster.start_cluster("--no-wait")
        wait_until(lambda: "recover-catalog" in cluster.run_command("samples", check=False).stderr)
        result = cluster.run_command("admin", "recover-catalog")
        print(f"second recovery: {result.stdout}{result.stderr}")
        view = cluster.run_command("view", "-H", "-s", "first", "-r", "chr1:100", check=False)
    assert view.returncode, f"the withdrawn sample returns: {view.stdout.split()}"


def test_unreadable_stripe_allows_later_recovery(directory):
    """Regression test for D53. A batch that a recovery has restored as unreadable stops no later
    one once withdrawn.

    Each stripe of the batch keeps one chunk. In the control it keeps none, so the batch is left out
    and needs no withdrawal.
    """
    path = write_small_vcf(directory / "week.vcf", ["A", "B"])
    with Cluster(directory / "cluster", machine_count=10) as cluster:
        cluster.ingest_batch("week", path, "--samples-per-tile=1", wait=True)
        cluster.stop_cluster()
        primary_paths = [] if IS_CONTROL else cluster.directory.rglob("*-primary-*.chunk")
        kept_paths = {primary.name.split("-")[1]: primary for primary in primary_paths}.values()
        for chunk_path in set(cluster.directory.rglob("*.chunk")) - set(kept_paths):
            chunk_path.unlink()
        restart_without_etcd_data(cluster)
        cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
        if not IS_CONTROL:
            cluster.run_command("withdraw", "--yes", "--batch=week")
        restart_without_etcd_data(cluster)
        result = cluster.run_command("admin", "recover-catalog", check=False)
    assert result.returncode == 0, get_last_line(result.stderr)


RECORD_PATTERN = "machines/*/chunks/*/records/event.*.record"


def test_returned_record_keeps_later_end_date(directory):
    """Regression test for H50. A recovery with every record undoes `user update`, and locks the
    user out.

    The record of `user add --end-date` is absent during `recover-catalog --allow-incomplete`. That
    of the later `user update --end-date=never` is present. The first record returns, and the
    catalog is recovered again. In the control no record is absent.
    """
    user_option = f"--config={directory / 'alice/client.toml'}"
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("week", "--threads=2", write_small_vcf(directory / "a.vcf", ["A"]))
        earlier_paths = set(cluster.directory.glob(RECORD_PATTERN))
        end_time = time.time() + 15
        end_option = time.strftime("--end-date=%Y-%m-%dT%H:%M:%SZ", time.gmtime(end_time))
        output_option = f"--output-directory={directory / 'alice'}"
        cluster.run_command("user", "add", "alice", "--role=reader", output_option, end_option)
        record_paths = set(cluster.directory.glob(RECORD_PATTERN)) - earlier_paths
        cluster.run_command("user", "update", "alice", "--end-date=never")

        cluster.stop_cluster()
        for path in [] if IS_CONTROL else record_paths:
            path.rename(directory / path.parts[-5])
        restart_without_etcd_data(cluster)
        cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
        time.sleep(max(0, end_time + 1 - time.time()))
        cluster.run_command("samples", user_option)

        cluster.stop_cluster()
        for path in [] if IS_CONTROL else record_paths:
            (directory / path.parts[-5]).rename(path)
        restart_without_etcd_data(cluster)
        print(cluster.run_command("admin", "recover-catalog").stderr, end="")
        result = cluster.run_command("samples", user_option, check=False)
    assert not result.returncode, f"the user is refused: {get_last_line(result.stderr)}"


def test_second_recovery_keeps_finished_part(directory):
    """Regression test for L40. A batch that is still unreadable displaces the finished part that
    replaces it.

    A recovery has accepted the loss of a batch, which is then ingested again in parts. One chunk of
    each of its stripes returns before the next recovery. In the control none does.
    """

    def recover_catalog():
        restart_without_etcd_data(cluster)
        print(cluster.run_command("admin", "recover-catalog", "--allow-incomplete").stderr, end="")

    path = write_small_vcf(directory / "week.vcf", ["A", "B"])
    with Cluster(directory / "cluster", machine_count=10) as cluster:
        cluster.ingest_batch("week", path, "--samples-per-tile=1", wait=True)
        expected = cluster.run_command("view", "-H").stdout
        cluster.stop_cluster()
        primary_paths = cluster.directory.rglob("*-primary-*.chunk")
        paths_by_stripe = {primary.name.split("-")[1]: primary for primary in primary_paths}
        returning_chunks = {primary: primary.read_bytes() for primary in paths_by_stripe.values()}
        for chunk_path in list(cluster.directory.rglob("*.chunk")):
            chunk_path.unlink()
        recover_catalog()
        cluster.ingest_batch("week", "--part=1/1", path)
        cluster.stop_cluster()
        if not IS_CONTROL:
            for chunk_path, content in returning_chunks.items():
                chunk_path.write_bytes(content)
        recover_catalog()
        cluster.run_command("ingest", "--batch=week", "--commit", check=False)
        result = cluster.run_command("view", "-H", check=False)
    assert result.stdout == expected, f"the part is lost: {get_last_line(result.stderr)}"


def lose_first_batch_and_recover_catalog(cluster, *options):
    cluster.stop_cluster()
    for path in cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(path)
    cluster.start_cluster("--no-wait")
    return cluster.run_command("admin", "recover-catalog", "--timeout=120", *options, check=False)


def test_reused_batch_name_allows_recovery(directory, exit_stack):
    """Regression test for D35. A batch whose loss was accepted stops the next recovery once its
    name is reused.

    An incomplete recovery leaves out the batch "week1". Other samples are ingested as "week1". The
    next recovery renames the lost batch, and reports its loss as a new one. The control uses
    another name.
    """
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    cluster.ingest_batch("week1", write_small_vcf(directory / "lost.vcf", ["X", "Y"]))
    cluster.stop_cluster()
    for path in cluster.directory.glob("machines/*/chunks/*/*.chunk"):
        path.unlink()
    lose_first_batch_and_recover_catalog(cluster, "--allow-incomplete").check_returncode()
    path = write_small_vcf(directory / "later.vcf", ["V"])
    cluster.ingest_batch("week2" if IS_CONTROL else "week1", path, wait=True)
    result = lose_first_batch_and_recover_catalog(cluster)
    if result.returncode == 0:
        result = lose_first_batch_and_recover_catalog(cluster)
    assert result.returncode == 0, f"exit_code={result.returncode} {get_last_line(result.stderr)}"
