"""P5, AVL1, AVL5: a scan hangs while the disks of 3 machines of one stripe do not answer.

docs/failover.md: for "a live node that is slow", the cost model "replaces or races its reads".
docs/guarantees.md lists slow disks under P5. The 3 machines are not voters, and the batch has only
its first layout. The parity decode has the k chunks that it needs, but keeps waiting for a further
one from the stalled disks. The control kills the same 3 machines instead.
"""

import subprocess
import time

from common import Batch, Universe, run_reproducer, start_faulty_cluster


def add_arguments(parser):
    parser.add_argument("--timeout", type=float, default=90)
    parser.add_argument("--stalled-machines", type=int, default=3)
    parser.add_argument("--both-layouts", action="store_true")


def reproduce(directory, arguments):
    batch = Batch(Universe(2000), "week1", 160, seed=1)
    with start_faulty_cluster(directory, 10) as faults:
        cluster, victims = faults.cluster, faults.machines[-arguments.stalled_machines :]
        if not arguments.both_layouts:
            cluster.run_command("admin", "pause-maintenance")
        path = batch.write_vcf(directory / "in.vcf")
        options = ["--threads=2", "--samples-per-tile=4"]
        cluster.ingest_batch(batch.name, path, *options, wait=arguments.both_layouts)
        if arguments.control:
            faults.kill_machines(victims)
        else:
            for machine in victims:
                faults.shims[machine].control.disk_delay_milliseconds.value = 3_600_000
        cluster.run_command("admin", "resume-maintenance")
        start_time = time.monotonic()
        try:
            result = cluster.run_command(
                "view", "-H", "--threads=2", check=False, timeout=arguments.timeout
            )
        except subprocess.TimeoutExpired as error:
            row_count = (error.stdout or b"").count(b"\n")
            return (
                True,
                f"view wrote {row_count} rows and had not ended after {error.timeout:.0f} s",
            )
        seconds = time.monotonic() - start_time
    is_correct = result.returncode == 0 and path.read_text().endswith(result.stdout)
    is_correct &= result.stdout.count("\n") == len(batch.site_indexes)
    return not is_correct, (
        f"exit_code={result.returncode} is_correct={is_correct} after {seconds:.0f} s: "
        f"{result.stderr.strip()}"
    )


run_reproducer(reproduce, __doc__, add_arguments)
