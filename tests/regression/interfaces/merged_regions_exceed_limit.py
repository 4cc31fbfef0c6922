"""`-R` with millions of intervals still exceeds an accepted memory limit (MEM1).

The least limit counts only the ranges that remain after merging and after `--shard`. The control
gives the queries a limit of 512M.
"""

import re

from common import run_reproducer, write_vcf

from harness import run_program


def measure_least_limit(cluster, limit_mib, path, options):
    """Returns `limit_mib`, or the limit that its refusal names, and the peak at that limit."""

    def run_count(check):
        return run_program(
            *("/usr/bin/time", "--format=%M", cluster.program_path, "count", "-R", path, *options),
            f"--memory-limit={limit_mib}M",
            env=cluster.environment,
            check=check,
        )

    result = run_count(check=False)
    if match := re.search(r"at least --memory-limit (\d+)M", result.stderr):
        limit_mib = int(match[1])
        result = run_count(check=True)
    result.check_returncode()
    return limit_mib, int(result.stderr.split()[-1]) >> 10


def check_promise(cluster, directory, is_control):
    records = [f"chr1 {position} . A C . . . GT 0/1" for position in range(1, 9_000_000, 1000)]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["sample"], records))
    cluster.run_command("freeze", "create", "release")
    results = {}
    for name, step, interval_count, options in (
        ("adjacent", 1, 4_500_000, []),
        ("shard", 2, 4_500_000, ["--freeze=release", "--shard=10/20"]),
    ):
        path = directory / "regions.bed"
        with path.open("w") as file:
            starts = range(0, step * interval_count, step)
            file.writelines(f"chr1\t{start}\t{start + 1}\n" for start in starts)
        results[name] = measure_least_limit(cluster, 512 if is_control else 96, path, options)
    is_violated = any(peak_mib > 1.25 * limit_mib for limit_mib, peak_mib in results.values())
    return is_violated, f"limits and peaks in MiB: {results}"


run_reproducer(check_promise)
