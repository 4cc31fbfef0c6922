"""P1, DUR1: a repeated ingest is acknowledged without checking that the batch's chunks exist.

1. An ingest is killed after its commit, so it is not acknowledged.
2. One of 11 machines is lost. Its chunks await the default grace period of 5 minutes.
3. The same command is run again, as documented, and exits with 0: the first acknowledgment.
4. Three machines are lost, and so are cells of the batch. Another repeat still exits with 0.
--control kills the first ingest before its commit. --parts repeats `ingest --commit` instead.
`--position-fields` keeps the margin at 3, as it is for any batch while its second layout lags.
"""

import collections
import sys

from common import (
    IS_CONTROL,
    get_chunk_machine,
    get_last_line,
    list_chunk_files,
    run_reproducer,
    try_command,
    write_batch,
)

from harness import Cluster, wait_until


def list_stripe_machines(cluster):
    """Returns, for each stripe, the machines that have its primaries, in slot order."""
    stripes = collections.defaultdict(dict)
    for path in list_chunk_files(cluster, "*-primary-*"):
        stripe_index, slot_index = map(int, path.name.split("-")[1:3])
        stripes[stripe_index][slot_index] = get_chunk_machine(path)
    return [[slots[index] for index in sorted(slots)] for _, slots in sorted(stripes.items())]


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "cluster", 11))
    path = write_batch(directory, "batch", sample_count=76, site_count=100)
    options = ["--threads=2", "--samples-per-tile=4", "--position-fields=GT", path]
    command = ["ingest", "--batch=batch", *options]
    if "--parts" in sys.argv:
        cluster.run_command(*command, "--part=1/1")
        command = ["ingest", "--batch=batch", "--commit"]
        if not IS_CONTROL:
            # Stands for a commit whose response is lost.
            cluster.run_command(*command)
    else:
        (directory / ("ingest.reserved" if IS_CONTROL else "ingest.committed")).write_text("kill")
        environment = {**cluster.environment, "FIDELIS_FAILPOINT_DIRECTORY": str(directory)}
        assert try_command(cluster, *command, env=environment).returncode != 0
    cluster.wait_for_chunks()

    # A standby, so that the catalog keeps its quorum.
    cluster.wipe_machines(["machine-10"])
    wait_until(lambda: cluster.get_status()["live_machine_count"] == 10)
    if try_command(cluster, *command).returncode != 0:
        assert not IS_CONTROL
        return False, "the repeat was not acknowledged"
    margin = cluster.get_status()["margin"]
    cluster.wipe_machines(min(list_stripe_machines(cluster), key=len)[:3])
    result = try_command(cluster, "view", "-H", "--threads=2")
    if result.returncode == 0:
        assert len(result.stdout.splitlines()) == 100
        return False, f"{margin=} at the acknowledgment"
    assert "no readable source" in result.stderr
    exit_code = try_command(cluster, *command).returncode
    return True, (
        f"{margin=} at the acknowledgment; a repeat for the unreadable batch has {exit_code=}; "
        + get_last_line(result.stderr)[:120]
    )


run_reproducer(check_promise)
