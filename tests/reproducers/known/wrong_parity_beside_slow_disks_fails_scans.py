"""P4, P5, AVL4: damage is detected, the scan continues from another source, and the chunk is then
repaired.

No machine is down. One parity chunk is wrong under valid page checksums, and the disks of the
stripe's other chunks take 400 ms per request. `view` decodes from the wrong parity alone, and fails
at a record's checksum although both layouts are intact. The disks then recover and `wait` exits
with 0, but the chunk is still wrong. Maintenance runs throughout. --control: the page checksums are
invalid too.
"""

from common import BIN_DIRECTORY, IS_CONTROL, generate_batch, log_step, run_reproducer
from corruption import flip_bit
from parity_common import find_tile_stripe, flip_payload_bits
from shim_control import MachineShim

SCAN_COUNT = 12
shims = {}


def prepare_cluster(cluster, directory):
    for index in range(7):
        shims[f"machine-{index:02}"] = MachineShim(directory / "faults" / f"machine-{index:02}", 0)
    cluster.environment["LD_PRELOAD"] = str(BIN_DIRECTORY / "libfidelis_fault_shim.so")
    cluster.environment["FIDELIS_FAULT_DIRECTORY"] = str(directory / "faults")


def check_promise(cluster, directory):
    del cluster.environment["LD_PRELOAD"]
    cluster.run_command(
        "ingest",
        "--batch",
        "a",
        generate_batch(directory / "a.bcf", "--samples", 100, "--sites", 300, "--genes", 1),
    )
    cluster.run_command("wait", "--timeout", 60)
    expected_text = cluster.run_command("view").stdout
    copies, (wrong_chunk, *intact_parity) = find_tile_stripe(cluster)
    for offset in range(8000, wrong_chunk.path.stat().st_size - 12000, 300):
        (flip_bit if IS_CONTROL else flip_payload_bits)(wrong_chunk.path, offset)
    wrong_content = wrong_chunk.path.read_bytes()
    slow_machines = [chunk.machine for chunk in copies + intact_parity]
    for machine in slow_machines:
        shims[machine].control.disk_delay_milliseconds.value = 400
    failure_count = 0
    for _ in range(SCAN_COUNT):
        result = cluster.run_command("view", check=False)
        log_step(f"exit_code={result.returncode} {result.seconds} s {result.stderr[-300:]}")
        failure_count += result.returncode != 0 or result.stdout != expected_text
    for machine in slow_machines:
        shims[machine].control.disk_delay_milliseconds.value = 0
    cluster.run_command("wait", "--timeout", 90)
    is_wrong = wrong_chunk.path.exists() and wrong_chunk.path.read_bytes() == wrong_content
    return failure_count > 0, (
        f"failed scans: expected=0 actual={failure_count} of {SCAN_COUNT}; "
        f"wrong chunks after wait: {int(is_wrong)}, margin={cluster.get_status()['margin']}"
    )


run_reproducer(check_promise, 7, ["--node-option", "cache_size_bytes=0"], prepare_cluster)
