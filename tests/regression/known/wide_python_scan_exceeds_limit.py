"""API3, MEM1: Python's `scan` of many samples takes over 1.25 times a low limit that it accepts.

With --control the limit is 4 GiB.
"""

import subprocess
import sys

from common import IS_CONTROL, run_reproducer

from harness import Cohort, run_program

LIMIT_MIB = 4096 if IS_CONTROL else 192
SCAN_SCRIPT = f"""
import re
import fidelis

def read_peak_mib():
    return int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1]) >> 10

client = fidelis.connect(thread_count=32)
start_mib = read_peak_mib()
for block in client.scan(memory_limit_bytes={LIMIT_MIB} << 20):
    pass
print(read_peak_mib() - start_mib)
"""


def check_promise(cluster, directory):
    cohort = Cohort(samples_per_batch=120_000, site_count=600)
    command = [*cohort.get_generate_command(0), "-Ou", "--threads=2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        options = ["--batch=a", "--threads=4", "--memory-limit=4G", "--commit-at-eof", "-"]
        cluster.run_command("ingest", *options, stdin=generator.stdout)
    cluster.wait_for_chunks()
    growth_mib = int(run_program(sys.executable, "-c", SCAN_SCRIPT, env=cluster.environment).stdout)
    return growth_mib > 1.25 * LIMIT_MIB, f"{growth_mib=} with a limit of {LIMIT_MIB} MiB"


run_reproducer(check_promise)
