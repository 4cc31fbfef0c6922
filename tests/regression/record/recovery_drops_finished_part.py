"""DUR5: a finished part survives a catalog recovery with 2 faulty machines.

One machine has an empty disk, and the recovering voter has no link to 3 healthy machines.
With --late there is no partition, and these 3 machines start after the recovery.
"""

import json
import re
import sys
import tomllib
from collections import defaultdict

from common import (
    IS_CONTROL,
    delete_etcd_data,
    get_chunk_machine,
    list_chunk_files,
    run_reproducer,
    start_faulty_cluster,
    try_command,
    write_batch,
)
from partitions import cut_connections


def write_first_voter_config(cluster):
    """Returns a client configuration that starts with machine-00, not with a random voter."""
    text = cluster.config_path.read_text()
    config = tomllib.loads(text)
    first_address, *other_addresses = config["coordinators"] + config["standby_coordinators"]
    text = re.sub(r"^\w*coordinators = \[[^\]]*\]", "", text, flags=re.MULTILINE)
    path = cluster.config_path.with_name("first-voter.toml")
    path.write_text(
        f'coordinators = ["{first_address}"]\n'
        f"standby_coordinators = {json.dumps(other_addresses)}\n{text}"
    )
    return path


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 10))
    cluster = faults.cluster
    voter, hidden_machines = faults.machines[0], faults.machines[7:]
    path = write_batch(directory, "a", 200)
    options = ["--part=1/1", "--samples-per-tile=1", "--position-fields=GT", "--threads=2"]
    cluster.ingest_batch("a", path, *options, wait=True)
    stripes = defaultdict(set)
    for chunk_path in list_chunk_files(cluster, "*-primary-*"):
        stripes[chunk_path.name.split("-")[1]].add(get_chunk_machine(chunk_path))
    holders = next(machines for machines in stripes.values() if machines > set(hidden_machines))

    delete_etcd_data(cluster)
    faults.wipe_machines([min(holders - {voter, *hidden_machines})])
    started_machines = faults.machines
    if "--late" in sys.argv and not IS_CONTROL:
        started_machines = faults.get_other_machines(hidden_machines)
    elif not IS_CONTROL:
        cut_connections(faults, [voter], hidden_machines)
        cut_connections(faults, hidden_machines, [voter])
    faults.start_machines(started_machines)
    config_option = f"--config={write_first_voter_config(cluster)}"
    print(try_command(cluster, "admin", "recover-catalog", config_option, "--timeout=60").stderr)

    faults.packet_filter.remove_rules()
    cluster.start_cluster()
    cluster.run_command("admin", "recover-catalog")
    cluster.wait_for_chunks()
    result = try_command(cluster, "ingest", "--batch=a", "--commit")
    return result.returncode != 0, f"the finished part's commit has exit_code={result.returncode}"


run_reproducer(check_promise)
