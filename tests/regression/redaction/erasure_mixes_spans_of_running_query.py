"""A scan and a dataset that begin between a withdrawal and its erasure return two kinds of spans.

WDR3, API4: each must return one state, or fail with the cause. The control has no erasure.
"""

import subprocess

from common import TriggerError, define_key, run_reproducer, write_vcf

import fidelis

EXPECTED_ERROR = "has been erased since the query began"


def check_promise(cluster, directory, is_control):
    keys = [define_key("FORMAT", "LEN", 1, "Integer")]
    positions = range(100, 2_000_000, 100)
    # The erasure makes the two batches' spans equal, which joins their rows.
    batches = {"a": (["withdrawn", "kept"], "0/0:50 0/0:20"), "b": (["other"], "0/0:20")}
    for name, (sample_names, cells) in batches.items():
        records = [f"chr1 {position} . A <*> . . . GT:LEN {cells}" for position in positions]
        path = write_vcf(directory / f"{name}.vcf", sample_names, records, keys)
        cluster.ingest_batch(name, "--extent-size=1", path, wait=True)
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "withdrawn")
    expected = cluster.run_command("view", "-H").stdout
    client = fidelis.connect(cluster.config_path)
    lengths = client.open_dataset(samples=["kept"], chunk_row_count=1000)["variant_length"]
    first_length = int(lengths[0])
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with cluster.start_command("view", "-H", "--memory-limit=128KiB", **pipes) as process:
        output = process.stdout.readline()
        if not is_control:
            cluster.run_command("admin", "resume-maintenance")
            cluster.wait_for_chunks()
        output += process.stdout.read()
        errors = process.stderr.read()
    if process.returncode != 0 and (is_control or EXPECTED_ERROR not in errors):
        raise TriggerError(errors)
    is_scan_mixed = not expected.startswith(output) if process.returncode else output != expected
    summary = f"{is_scan_mixed=} exit_code={process.returncode} {first_length=}"
    try:
        last_length = int(lengths[-1])
    except fidelis.ConflictError as error:
        if is_control or EXPECTED_ERROR not in str(error):
            raise
        return is_scan_mixed, f"{summary} {error!r}"
    return is_scan_mixed or last_length != first_length, f"{summary} {last_length=}"


run_reproducer(check_promise)
