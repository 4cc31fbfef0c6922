"""WDR4: an erasure finishes beside 3 read-only machines, except on those, which it names.

The disks of 3 of 10 machines are read-only during one erasure, and are then repaired. The disks of
3 others are read-only during the next one. The 7 writable machines are as many as a stripe has
slots. The longest exclusion of a machine is 160 s. The control lacks the first fault.
"""

import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from shim_control import MachineShim

from harness import Cluster, get_program_path, wait_until
from harness.small_vcf import write_small_vcf

MACHINES = [f"machine-{index:02}" for index in range(10)]
TIMEOUT_SECONDS = 240


def check_promise(directory):
    shims = {name: MachineShim(directory / "faults" / name, 0) for name in MACHINES}
    environment = {
        "LD_PRELOAD": str(get_program_path("libfidelis_fault_shim.so")),
        "FIDELIS_FAULT_DIRECTORY": str(directory / "faults"),
    }

    def set_read_only(machines):
        for name, shim in shims.items():
            shim.control.read_only_disk.value = int(name in machines)

    def erase_samples(names):
        """Returns the number of stripes that are not rewritten within the timeout."""
        cluster.run_command("withdraw", "--yes", *names)
        start_time = time.monotonic()
        while True:
            cluster.run_command("wait", "--timeout=5", check=False, stderr=subprocess.DEVNULL)
            stripe_count = cluster.get_status()["erasure"]["pending_stripe_count"]
            seconds = time.monotonic() - start_time
            print(f"{seconds=:.0f} {stripe_count=}", flush=True)
            if stripe_count == 0 or seconds > TIMEOUT_SECONDS:
                return stripe_count

    def count_writable_machines():
        machines = cluster.get_status()["machines"]
        return sum(machine["nodes"][0]["is_writable"] for machine in machines)

    with Cluster(directory / "cluster", len(MACHINES), environment=environment) as cluster:
        sample_names = [f"S{index}" for index in range(800)]
        path = write_small_vcf(directory / "batch.vcf", sample_names)
        cluster.ingest_batch("batch", path, "--samples-per-tile=4", wait=True)
        set_read_only([] if "--control" in sys.argv else MACHINES[7:])
        assert erase_samples(sample_names[::4]) == 0
        set_read_only([])
        wait_until(lambda: count_writable_machines() == len(MACHINES))
        cluster.wait_for_chunks()
        assert cluster.get_status()["erasure"]["is_complete"]

        set_read_only(MACHINES[4:7])
        stripe_count = erase_samples(sample_names[1::4])
        writable_machine_count = count_writable_machines()
        set_read_only([])
    return stripe_count != 0, f"unerased {stripe_count=} with {writable_machine_count=}"


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            is_violated, description = check_promise(Path(name).resolve())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("BUG: " if is_violated else "OK: ") + description)
    sys.exit(int(is_violated))
