"""AVL4: scans fail with "timed out" when healthy disks have over 4 minutes of queued reads.

docs/guarantees.md: "Overload may cost time, but fails no scan." docs/format/wire.md: "A queued scan
is delayed and does not fail [...] chunk reads wait in the disk scheduler." No machine is down. The
disks are scaled down with `disk_bytes_per_second`, and one scan runs per contig. A read that waits
for 120 s counts as a failure of its node. The control runs only one of the scans. This takes about
5 minutes, because the timeout is a constant.
"""

import collections
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

from common import run_reproducer

from harness import Cluster, get_program_path, run_program

DISK_BYTES_PER_SECOND = 12 << 10


def add_arguments(parser):
    parser.add_argument("--layout", default="position")
    parser.add_argument("--timeout", type=float, default=330)
    parser.add_argument("--disk-bytes-per-second", type=int, default=DISK_BYTES_PER_SECOND)


def reproduce(directory, arguments):
    path = directory / "in.bcf"
    options = ["--samples=500", "--sites=40000", "--genes=22", "--threads=2", "-Ou"]
    run_program(get_program_path("fidelis-generate"), *options, "-o", path)
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("week1", path, "--threads=2", "--samples-per-tile=64", wait=True)
        path.unlink()
        sites = cluster.run_command("view", "-GH", "--no-info").stdout.splitlines()
        contigs = sorted({line.partition("\t")[0] for line in sites})
        cluster.stop_cluster()
        cluster.node_options = {
            "disk_bytes_per_second": arguments.disk_bytes_per_second,
            "disk_request_cost_bytes": 0,
        }
        cluster.start_cluster()

        def run_scan(contig):
            command = ["view", "-r", contig, "-Ou", "--threads=1", "--layout", arguments.layout]
            try:
                result = cluster.run_command(
                    *command, check=False, stdout=subprocess.DEVNULL, timeout=arguments.timeout
                )
            except subprocess.TimeoutExpired:
                return "still running"
            print(result.stderr, end="")
            if result.returncode == 0:
                return "finished"
            return "failed: " + re.sub(
                r".*(no readable source).*: ", r"\1: ", result.stderr.strip()
            )

        contigs = contigs[:1] if arguments.control else contigs
        with ThreadPoolExecutor(len(contigs)) as pool:
            outcomes = collections.Counter(pool.map(run_scan, contigs))
    has_failure = any(outcome.startswith("failed") for outcome in outcomes)
    return has_failure, f"outcomes of the scans: {dict(outcomes)}"


run_reproducer(reproduce, __doc__, add_arguments)
