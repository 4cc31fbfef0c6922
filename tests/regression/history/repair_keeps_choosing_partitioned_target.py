"""AVL2, OPS8: repair keeps choosing a target that cannot reach the other nodes, so a commit fails.

docs/guarantees.md, P5: with 3 machines down, "Ingest and withdrawal continue too". After a part is
finished, one machine is killed, and another loses its outgoing connections to node ports. The
commit waits for the killed machine's chunks. Their repair goes to the second machine again after
each failure, although healthy machines are free. The control kills both machines.
"""

import collections
import re
import time

from common import Batch, Universe, run_reproducer, start_faulty_cluster

FAILED_TRANSFER_PATTERN = (
    r"stripe_index=(\d+): transfer failed: slot_index=(\d+) is_secondary=false target_node_id=(\d+)"
)


def reproduce(directory, arguments):
    batch = Batch(Universe(100), "week1", 1600, seed=1)
    with start_faulty_cluster(directory, 10) as faults:
        cluster = faults.cluster
        path = batch.write_vcf(directory / "in.vcf")
        options = ["--threads=2", "--samples-per-tile=4", "--part=1/1"]
        cluster.ingest_batch(batch.name, path, *options, wait=True)
        killed, partitioned = faults.get_other_machines([faults.find_maintenance_leader()])[:2]
        if arguments.control:
            faults.kill_machines([partitioned])
        else:
            ports = faults.get_ports(faults.get_other_machines([partitioned]), "node")
            faults.packet_filter.drop_packets(
                "original", faults.get_group_ids([partitioned]), ports
            )
        faults.kill_machines([killed])
        start_time = time.monotonic()
        result = cluster.run_command("ingest", "--batch", batch.name, "--commit", check=False)
        seconds = time.monotonic() - start_time
        logs = "".join(x.read_text(errors="replace") for x in cluster.directory.glob("logs/*.log"))
        failures = collections.Counter(re.findall(FAILED_TRANSFER_PATTERN, logs))
        print(f"failed repairs by stripe, slot and target node: {failures.most_common()}")
    return result.returncode != 0, (
        f"with {killed} killed and {partitioned} faulty, the commit exited with "
        f"{result.returncode} after {seconds:.0f} s: {result.stderr.strip()}"
    )


run_reproducer(reproduce, __doc__)
