"""OPS11: one voter without a link to 4 machines must not fail a recovery that others can run."""

import time

from common import (
    IS_CONTROL,
    delete_etcd_data,
    run_reproducer,
    start_faulty_cluster,
    try_command,
    write_batch,
    write_first_voter_config,
)
from partitions import cut_connections


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 11))
    cluster = faults.cluster
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    delete_etcd_data(cluster)
    # The control partitions the voter from all other machines.
    voters, peers = faults.machines[:1], faults.machines[1 if IS_CONTROL else 7 :]
    cut_connections(faults, voters, peers)
    cut_connections(faults, peers, voters)
    faults.start_machines(faults.machines)
    # The refusal is retryable within 30 s of a node's start.
    time.sleep(35)
    config_option = f"--config={write_first_voter_config(cluster)}"
    result = try_command(cluster, "admin", "recover-catalog", config_option, "--timeout=60")
    return result.returncode != 0, f"recover-catalog has exit_code={result.returncode}"


run_reproducer(check_promise)
