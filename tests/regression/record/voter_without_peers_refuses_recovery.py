"""OPS11: one voter without a link to the 6 other voters must not fail a recovery.

It reaches the 3 standbys, cannot ask any voter how many nodes that one reaches, and reports a loss.
With --current the catalog has lost nothing. The control partitions it from all other machines.
--allow-incomplete is passed on, and must not make it replace a current catalog.
"""

import sys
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
from partitions import isolate_from_servers


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 10))
    cluster, machines = faults.cluster, faults.machines
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    if "--current" not in sys.argv:
        delete_etcd_data(cluster)
    isolate_from_servers(faults, machines[:1], machines[1:] if IS_CONTROL else machines[1:7])
    faults.start_machines(machines)
    # The refusal is retryable within 30 s of a node's start.
    time.sleep(38)
    config_option = f"--config={write_first_voter_config(cluster)}"
    options = {"--allow-incomplete"} & set(sys.argv)
    result = try_command(
        cluster, "admin", "recover-catalog", config_option, "--timeout=120", *options
    )
    if "--current" in sys.argv and "Recovered" in result.stderr:
        return True, "the current catalog was replaced"
    return result.returncode != 0, f"recover-catalog has exit_code={result.returncode}"


run_reproducer(check_promise)
