"""MEM7, MEM4, WDR4: a node needs 2 GB plus its cache, and ingest works with a limit of 256M.

A site group of a full-size batch has about a million sites. Here each has 3 KB of INFO/CSQ, as VEP
writes for about 12 transcripts. The script measures `ingest --commit` after another batch's commit,
and the nodes during an erasure. In the control CSQ has one transcript of 30 bytes.

With `--limit-nodes`, the nodes get 2 GB and their cache as RLIMIT_DATA, above their current size.
"""

import os
import re
import resource
import subprocess
import sys
from pathlib import Path

from common import IS_CONTROL, format_header, format_record, get_last_line, run_check, write_vcf

SITE_COUNT = 1_000_000
INFO_LINES = [
    '##INFO=<ID=AC,Number=A,Type=Integer,Description="Allele count">',
    '##INFO=<ID=CSQ,Number=.,Type=String,Description="Consequences">',
]
NODE_BUDGET_BYTES = 2_000_000_000 + (256 << 20)
COMMIT_LIMIT_MEBIBYTES = 256


def read_status_bytes(process_id, key):
    text = Path(f"/proc/{process_id}/status").read_text()
    return int(re.search(rf"{key}:\s*(\d+)", text)[1]) << 10


def write_annotated_input(path):
    transcripts = [f"C|intron_variant|ENST{number:09}" for number in range(12)]
    annotation = transcripts[0] if IS_CONTROL else ",".join(8 * text for text in transcripts)
    with path.open("wb") as file:
        compressor = subprocess.Popen(["bgzip", "-l1", "-@2"], stdin=subprocess.PIPE, stdout=file)
    compressor.stdin.write(format_header(["chr1"], ["A1", "A2"], INFO_LINES).encode())
    suffix = f"\t.\tA\tC\t.\t.\tAC=1;CSQ={annotation}\tGT\t0/1\t0/0\n".encode()
    for first in range(1, SITE_COUNT, 100):
        lines = (b"chr1\t%d%s" % (position, suffix) for position in range(first, first + 100))
        compressor.stdin.write(b"".join(lines))
    compressor.stdin.close()
    assert compressor.wait() == 0
    return path


def check_memory(cluster, directory):
    failures = []
    path = write_annotated_input(directory / "in.vcf.gz")
    cluster.ingest_batch("week-1", "--part=1/1", "--threads=3", "--extent-size=1M", path)
    records = [format_record("chr1", 100, ["0/1"])]
    other_path = write_vcf(directory / "other.vcf", format_header(["chr1"], ["B1"]), records)
    cluster.ingest_batch("week-2", other_path)
    process = cluster.start_command(
        "ingest", "--batch=week-1", "--commit", "--threads=2",
        f"--memory-limit={COMMIT_LIMIT_MEBIBYTES}M",
    )  # fmt: skip
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, f"the commit has wait status={status}"
    commit_mebibytes = usage.ru_maxrss >> 10
    if commit_mebibytes > 2 * COMMIT_LIMIT_MEBIBYTES:
        failures.append(f"`--commit --memory-limit=256M` took {commit_mebibytes} MiB")
    cluster.wait_for_chunks(60)

    process_ids = [
        cluster.get_process_ids(name, "node-0")[0] for name in cluster.get_machine_names()
    ]
    for process_id in process_ids if "--limit-nodes" in sys.argv else []:
        limit_bytes = read_status_bytes(process_id, "VmData") + NODE_BUDGET_BYTES
        resource.prlimit(process_id, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
    cluster.run_command("withdraw", "A1", "--keep-info=CSQ", "--yes")
    result = cluster.run_command("wait", "--timeout=75", check=False)
    running_ids = list(filter(cluster.is_process_running, process_ids))
    node_bytes = max((read_status_bytes(pid, "VmHWM") for pid in running_ids), default=0)
    print(f"{commit_mebibytes=} {node_bytes=} running_node_count={len(running_ids)}")
    if node_bytes > NODE_BUDGET_BYTES:
        failures.append(f"a node took {node_bytes >> 20} MiB for the erasure")
    if running_ids != process_ids:
        failures.append(f"the erasure ended {len(process_ids) - len(running_ids)} of 7 nodes")
    if result.returncode != 0:
        failures.append("the erasure did not finish")
    result = cluster.run_command("view", "-r", "chr1:100", "--batch=week-2", check=False)
    if result.returncode != 0:
        failures.append(f"a scan of the other batch failed: {get_last_line(result)}")
    return "; ".join(failures)


run_check(check_memory)
