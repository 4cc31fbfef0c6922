"""WDR2, P5 (H9): with a ##SAMPLE line per sample, each withdrawal stalls all queries.

After every withdrawal, each coordinator hashes the delimited substrings of all headers again, under
the mutex of its index. Once a batch with a withdrawn sample was withdrawn whole, those are all of
up to 128 bytes. The query selects a batch without such lines. The control has no ##SAMPLE lines.
"""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from common import ingest_with_header_lines, run_reproducer

from harness import Cluster

BATCH_COUNT = 25
SAMPLES_PER_BATCH = 20_000
MAX_LOOKUP_SECONDS = 5


def add_arguments(parser):
    parser.add_argument("--withdrawal-count", type=int, default=4)
    parser.add_argument("--reader-count", type=int, default=2)


def format_sample_line(name):
    return (
        f"##SAMPLE=<ID={name},Assay=WGS,Date=2026-03-14,Run={uuid.uuid5(uuid.NAMESPACE_OID, name)},"
        f'File="/data/seq/2026/week-1/{name}/{name}.final.cram">'
    )


def reproduce(directory, arguments):
    def run_lookup():
        start_time = time.monotonic()
        result = cluster.run_command("view", "-H", "--threads=2", "-s", "other", check=False)
        return time.monotonic() - start_time, result.stderr.strip() if result.returncode else ""

    def withdraw_samples():
        for index in range(arguments.withdrawal_count):
            cluster.run_command("withdraw", "--yes", f"FB-00-{index:05}", check=False)

    def repeat_lookup(_):
        results = []
        while not series.done():
            results.append(run_lookup())
        return results

    with Cluster(directory / "cluster") as cluster:
        for batch_index in range(BATCH_COUNT):
            names = [f"FB-{batch_index:02}-{index:05}" for index in range(SAMPLES_PER_BATCH)]
            lines = [] if arguments.control else map(format_sample_line, names)
            ingest_with_header_lines(cluster, f"week{batch_index}", names, lines)
        ingest_with_header_lines(cluster, "small", ["other"], [])
        ingest_with_header_lines(cluster, "replaced", ["old1", "old2"], [])
        cluster.run_command("withdraw", "--yes", "old1")
        cluster.run_command("withdraw", "--yes", "--batch", "replaced")
        # The first search after those withdrawals is not measured.
        for _ in range(3):
            run_lookup()
        with ThreadPoolExecutor(1 + arguments.reader_count) as pool:
            series = pool.submit(withdraw_samples)
            results = sum(pool.map(repeat_lookup, range(arguments.reader_count)), [])
        results.append(run_lookup())
        cluster.kill_machines(cluster.get_machine_names())
    max_seconds, errors = max(results)[0], [error for _, error in results if error]
    return bool(errors) or max_seconds > MAX_LOOKUP_SECONDS, (
        f"{len(errors)} of {len(results)} lookups failed; {max_seconds=:.1f} errors={errors[:1]}"
    )


run_reproducer(reproduce, __doc__, add_arguments)
