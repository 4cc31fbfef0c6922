"""AVL2: an ingest fails when machines with many disks send heartbeats but cannot be reached.

docs/guarantees.md, P5: "Down covers every fault of one machine: killed, paused, partitioned in one
or both directions [...] Ingest and withdrawal continue too". Each machine has 12 nodes. Some
machines are down during the first ingest, so their disks are the emptiest. They return behind a
one-way partition: connections to them are dropped, and their own connections work. In the control
they return without the partition.
"""

import time

import partitions
from common import Batch, Universe, run_reproducer, start_faulty_cluster


def add_arguments(parser):
    parser.add_argument("--machines", type=int, default=7)
    parser.add_argument("--nodes-per-machine", type=int, default=12)
    parser.add_argument("--partitioned-machines", type=int, default=1)
    parser.add_argument("--only-client-links", action="store_true")


def reproduce(directory, arguments):
    universe = Universe(300)
    first_path = Batch(universe, "week1", 200, seed=1).write_vcf(directory / "week1.vcf")
    batch = Batch(universe, "week2", 20, seed=2)
    path = batch.write_vcf(directory / "week2.vcf")
    with start_faulty_cluster(
        directory,
        arguments.machines,
        nodes_per_machine=arguments.nodes_per_machine,
        node_options={"io_thread_count": 1},
    ) as faults:
        victims = faults.machines[-arguments.partitioned_machines :]
        faults.kill_machines(victims)
        time.sleep(6)
        faults.cluster.ingest_batch("week1", first_path, "--threads=2", "--samples-per-tile=8")
        if arguments.control:
            pass
        elif arguments.only_client_links:
            ports = faults.get_ports(victims)
            faults.packet_filter.drop_packets("original", [partitions.CLIENT_MARK], ports)
        else:
            others = faults.get_other_machines(victims)
            partitions.refuse_incoming_connections(faults, victims, others)
        faults.start_machines(victims)
        # Longer than node_timeout_seconds and an election.
        time.sleep(15)
        start_time = time.monotonic()
        result = faults.cluster.run_command(
            "ingest", "--batch", batch.name, "--threads=2", path, check=False
        )
        seconds = time.monotonic() - start_time
    print(result.stderr)
    return result.returncode != 0, (
        f"ingest exited with {result.returncode} after {seconds:.0f} s: "
        f"{result.stderr.strip().splitlines()[-1]}"
    )


run_reproducer(reproduce, __doc__, add_arguments)
