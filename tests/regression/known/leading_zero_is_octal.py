"""ANS14: `--min-dp 010` means 10 or is refused; it does not keep a call with DP=9."""

from common import IS_CONTROL, run_reproducer, write_vcf


def check_promise(cluster, directory):
    header_lines = ['##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Depth">']
    path = write_vcf(
        directory / "a.vcf", ["a1"], ["chr1 100 . A G . . . GT:DP 0/1:9"], header_lines
    )
    cluster.ingest_batch("a", path)
    result = cluster.run_command(
        "calls", "-H", "--min-dp", "10" if IS_CONTROL else "010", check=False
    )
    return bool(result.stdout), f"exit_code={result.returncode} calls={result.stdout!r}"


run_reproducer(check_promise)
