"""API7, P2, COR2: a failed query raises its error, and never looks like a complete, empty result.

Every chunk file is damaged, so `read_all()` of `calls()` and `scan_counts()` raises. A second
`read_all()` of the same reader, as in a retry loop or a repeated notebook cell, returns 0 rows
without an error. With --control no file is damaged, and the same retry loop returns every row.
"""

from common import IS_CONTROL, generate_batch, run_reproducer

import fidelis
from harness import Cluster


def read_with_retry(open_reader):
    """Returns the row count, or None if every attempt raises."""
    try:
        reader = open_reader()
    except fidelis.FidelisError as error:
        print(f"{open_reader.__name__}() raised {error!r}"[:200])
        return None
    for attempt_index in range(2):
        try:
            return reader.read_all().num_rows
        except Exception as error:
            print(f"{open_reader.__name__}: attempt_index={attempt_index} raised {error!r}"[:200])
    return None


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(
        Cluster(directory / "cluster", node_options={"cache_size_bytes": 0})
    )
    cluster.ingest_batch("batch", generate_batch(directory / "batch.bcf", 100, 2000), wait=True)
    method_names = ("calls", "scan_counts")
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        expected_counts = [read_with_retry(getattr(client, name)) for name in method_names]
    assert all(expected_counts), expected_counts
    cluster.stop_cluster()
    if not IS_CONTROL:
        for path in cluster.directory.rglob("*.chunk"):
            path.write_bytes(bytes(path.stat().st_size))
    cluster.start_cluster()
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        row_counts = [read_with_retry(getattr(client, name)) for name in method_names]
    return any(
        count not in (None, expected)
        for count, expected in zip(row_counts, expected_counts, strict=False)
    ), (f"method_names={method_names} row_counts={row_counts} expected_counts={expected_counts}")


run_reproducer(check_promise)
