"""MEM1: `view -Oz` of a few batches exceeds 1.25 times a low memory limit that it accepts.

Three batches have 10,000 samples each, with 5 FORMAT fields, and 3 machines are down. The estimate
omits compressed output, and 64M is accepted without the allowance for failed machines.
The control has a limit of 128M.
"""

import random
import re
import statistics

from regression.interfaces.common import define_key, run_reproducer, write_vcf

from harness import run_program

SAMPLE_COUNT = 10_000
SITE_COUNT = 200
KEY_NUMBERS = {"AD": "R", "DP": 1, "GQ": 1, "PL": "G"}


def generate_cell(generator):
    genotype = generator.choice(["0/0"] * 18 + ["0/1", "1/1"])
    return "{}:{},0:{}:{}:0,{},{}".format(
        genotype, *map(generator.randrange, [40, 40, 99, 99, 900])
    )


def check_promise(cluster, directory, is_control):
    generator = random.Random(1)
    rows = [" ".join(generate_cell(generator) for _ in range(SAMPLE_COUNT)) for _ in range(7)]
    records = [
        f"chr1 {10 * index + 1} . A C . . . GT:AD:DP:GQ:PL {generator.choice(rows)}"
        for index in range(SITE_COUNT)
    ]
    lines = [define_key("FORMAT", name, number, "Integer") for name, number in KEY_NUMBERS.items()]
    for name in "abc":
        sample_names = [f"{name}{index}" for index in range(SAMPLE_COUNT)]
        path = write_vcf(directory / "batch.vcf", sample_names, records, lines)
        cluster.ingest_batch(name, "--threads=2", path)
    cluster.wait_for_chunks()
    cluster.kill_machines(cluster.get_machine_names()[-3:])

    def run_view(limit_mib):
        return run_program(
            *("/usr/bin/time", "--format=%M", cluster.program_path, "view", "-Oz"),
            *("-o/dev/null", f"--memory-limit={limit_mib}M"),
            env=cluster.environment,
            check=False,
        )

    match = re.search(r"at least --memory-limit (\d+)M", run_view(64).stderr)
    limit_mib = 128 if is_control else int(match[1]) if match else 64
    peaks_mib = []
    for _ in range(5):
        result = run_view(limit_mib)
        result.check_returncode()
        peaks_mib.append(int(result.stderr.split()[-1]) >> 10)
    return statistics.median(peaks_mib) > 1.25 * limit_mib, f"{peaks_mib=} at {limit_mib=}"


run_reproducer(check_promise, machine_count=9)
