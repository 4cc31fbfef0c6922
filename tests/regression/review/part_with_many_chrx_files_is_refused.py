"""ING12, MEM1, MEM4: a part of 20,000 samples may have many files, within its memory limit.

The part has 300 files of chrX, as a caller that works in intervals writes them. Their header does
not give the length of chrX. In the control, it has that of GRCh38.
"""

import os
import subprocess

from common import IS_CONTROL, format_header, format_record, run_check, write_vcf

SAMPLES = [f"S{number}" for number in range(20_000)]
FILE_COUNT = 300
LIMIT_MEBIBYTES = 256


def check_part(cluster, directory):
    header = format_header(["chrX,length=156040895" if IS_CONTROL else "chrX"], SAMPLES)
    cells = ["0", "0/1"] * (len(SAMPLES) // 2)
    paths = []
    for index in range(FILE_COUNT):
        record = format_record("chrX", 3_000_000 + 500_000 * index, cells)
        paths.append(write_vcf(directory / f"{index}.vcf", header, [record]))
    options = ["--batch=week-1", "--part=1/1", "--threads=2", f"--memory-limit={LIMIT_MEBIBYTES}M"]
    process = cluster.start_command("ingest", *options, *paths, stderr=subprocess.PIPE, text=True)
    message = process.stderr.read().strip()[-200:]
    _, status, usage = os.wait4(process.pid, 0)
    peak_mebibytes = usage.ru_maxrss // 1024
    print(f"{peak_mebibytes=}")
    if status != 0 or peak_mebibytes > 2 * LIMIT_MEBIBYTES:
        exit_code = os.waitstatus_to_exitcode(status)
        return f"the part has {exit_code=} and {peak_mebibytes=}: {message!r}"
    cluster.run_command("ingest", "--batch=week-1", "--commit")
    row_count = len(cluster.run_command("view", "-H", "-s", "S1").stdout.splitlines())
    return None if row_count == FILE_COUNT else f"the batch has {row_count=}"


run_check(check_part)
