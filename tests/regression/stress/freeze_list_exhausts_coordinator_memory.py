"""MEM7: `freeze list` takes a coordinator past its 4 GB in a store of one tiny batch.

docs/operations.md sizes a coordinator with etcd at "4 GB of RAM" for 300 TB, and says that it
"grows with the stripe count". The batch declares the 3,366 contigs of GRCh38 with decoys. `freeze
list` builds and keeps three copies of that list for every freeze, again after each catalog event.
--freezes=1825 is a nightly freeze for 5 years, and --users=5 list them at once. --control runs
`batches` instead of `freeze list`.
"""

import re
import subprocess

from common import IS_CONTROL, get_option, log_message, measure_processes, run_reproducer, write_vcf

LIMIT_MIB = 4096


def check_promise(cluster, directory):
    contig_lines = ["##contig=<ID=chr1,length=248956422>"] + [
        f"##contig=<ID=chrUn_JTFH0100{index:04}v1_decoy,length=2000>" for index in range(3365)
    ]
    path = write_vcf(directory / "a.vcf", ["A"], ["chr1 100 . A C . PASS . GT 0/1"], contig_lines)
    cluster.ingest_batch("only", path)
    for index in range(get_option("freezes", 1825)):
        cluster.run_command("freeze", "create", f"nightly-{index}")
    # One coordinator gets all listings, which bounds the memory that this script needs.
    config_path = cluster.directory / "one_coordinator.toml"
    pattern = r"(?ms)^coordinators = \[\s*([^,]+),.*?\]"
    config_path.write_text(re.sub(pattern, r"coordinators = [\1]", cluster.config_path.read_text()))
    initial_mib = measure_processes(cluster, "coordinator")["rss_mib"]
    command = ["batches"] if IS_CONTROL else ["freeze", "list"]
    # The listings overlap, and an event precedes each.
    processes = []
    for listing_count in range(1, get_option("listings", 30) + 1):
        cluster.run_command("freeze", "create", f"later-{listing_count}")
        processes.append(
            cluster.start_command(*command, "--config", config_path, stdout=subprocess.DEVNULL)
        )
        if len(processes) >= get_option("users", 5):
            assert processes.pop(0).wait() == 0
        rss_mib = measure_processes(cluster, "coordinator")["rss_mib"]
        log_message(f"listing_count={listing_count} rss_mib={rss_mib}")
        if rss_mib > LIMIT_MIB:
            break
    assert not any([process.wait() for process in processes])
    rss_mib = measure_processes(cluster, "coordinator")["peak_rss_mib"]
    return rss_mib > LIMIT_MIB, (
        f"a coordinator's RSS grew from {initial_mib} to {rss_mib} MiB in {listing_count} listings"
    )


run_reproducer(check_promise)
