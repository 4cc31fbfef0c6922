"""P1, P5, COR1, OPS11: a recovery restores an interrupted erasure, which has no parity.

727122b ingested the batch in parts. After the upgrade, an erasure is interrupted after its first
chunk, and the catalog is lost. On that chunk's machine, the file that it replaces is truncated. The
recovery takes the erased version, although the ingested one has all its slots. That one machine
then fails, and the batch is unreadable.

With --flipped-bit the machine stays up, and the erased chunk has a flipped bit.
With --control no file is truncated.
--write-fixture needs the programs of 727122b in $FIDELIS_BIN_DIRECTORY.
"""

import sys

from regression.record.common import (
    IS_CONTROL,
    delete_etcd_data,
    get_chunk_machine,
    get_last_line,
    list_chunk_files,
    run_reproducer,
    try_command,
)

from harness import REPOSITORY_DIRECTORY, Cluster, wait_until
from harness.literal_batches import write_literal_batch
from harness.stored_deployment import (
    archive_deployment,
    assign_fixed_ports,
    lock_fixed_ports,
    restore_deployment,
)

ARCHIVE_PATH = REPOSITORY_DIRECTORY / "tests/fixtures/format-2/part_of_two_stripes.tar.xz"
FIRST_PORT = 8800
SAMPLE_NAMES = [f"S{index}" for index in range(14)]


def write_fixture(cluster, directory):
    cells = " ".join(["0/1", "1/1"] * 7)
    records = [f"{position} A G . . GT {cells}" for position in range(1, 21)]
    path = write_literal_batch(directory / "part.vcf", SAMPLE_NAMES, records)
    assign_fixed_ports(cluster, FIRST_PORT)
    with cluster:
        cluster.ingest_batch("week", "--part=1/1", "--samples-per-tile=2", path)
        cluster.ingest_batch("week", "--commit", wait=True)
    archive_deployment(cluster.directory, ARCHIVE_PATH)


def check_promise(directory, exit_stack):
    cluster = Cluster(
        directory / "cluster",
        10,
        environment={"FIDELIS_FAILPOINT_DIRECTORY": str(directory)},
        coordinator_options={
            "maintenance.max_transfers": 1,
            "maintenance.erasure_delay_seconds": 1,
        },
    )
    exit_stack.enter_context(lock_fixed_ports(FIRST_PORT))
    exit_stack.callback(cluster.run_command, "cluster", "down", cluster.directory, check=False)
    if "--write-fixture" in sys.argv:
        write_fixture(cluster, directory)
        return False, f"wrote {ARCHIVE_PATH.name}"
    cluster.directory.mkdir()
    restore_deployment(ARCHIVE_PATH, cluster.directory)
    cluster.start_cluster()
    cluster.wait_for_chunks()
    expected_rows = cluster.view_records("-H", "--no-info", f"-s^{SAMPLE_NAMES[-1]}")

    (directory / "erasure_after_chunk_write").write_text("pause")
    cluster.run_command("withdraw", "--yes", SAMPLE_NAMES[-1])
    wait_until((directory / "erasure_after_chunk_write.hit").exists)
    delete_etcd_data(cluster)
    (erased_path,) = list_chunk_files(cluster, "*-primary-[1-9]*")
    slot_name = erased_path.name.partition("-primary-")[0]
    (ingested_path,) = erased_path.parent.glob(f"{slot_name}-primary-0-*.chunk")
    if not IS_CONTROL:
        ingested_path.write_bytes(b"")
    if "--flipped-bit" in sys.argv:
        content = bytearray(erased_path.read_bytes())
        content[20] ^= 1
        erased_path.write_bytes(content)

    cluster.start_cluster("--no-wait")
    cluster.run_command("admin", "recover-catalog")
    if "--flipped-bit" not in sys.argv:
        cluster.wipe_machines([get_chunk_machine(erased_path)])
    try_command(cluster, "wait", "--timeout=15")
    view = try_command(cluster, "view", "-H", "--no-info")
    margin = cluster.get_status()["margin"]
    is_violated = margin < 0 or view.stdout.splitlines() != expected_rows
    return is_violated, f"1 faulty machine: {margin=} {get_last_line(view.stderr)}"


run_reproducer(check_promise)
