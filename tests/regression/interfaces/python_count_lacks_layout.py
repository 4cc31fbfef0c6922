"""Python's count(), scan_counts() and calls() refuse the documented argument `layout` (API1)."""

from common import run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    path = write_vcf(directory / "a.vcf", ["A1"], ["chr1 100 . A G . . . GT 0/1"])
    cluster.ingest_batch("a", path)
    for command in ("count", "calls"):
        cluster.run_command(command, "--layout=sample")
    options = {} if is_control else {"layout": "sample"}
    errors = {}
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        for method in (client.read, client.count, client.scan_counts, client.calls):
            try:
                method(**options)
            except TypeError as error:
                errors[method.__name__] = str(error)
    return bool(errors), f"the CLI accepts --layout; Python's errors: {errors}"


run_reproducer(check_promise)
