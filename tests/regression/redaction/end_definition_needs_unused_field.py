"""A query of the --position-fields of two batches is refused, or reads the sample-major chunks.

docs/ingest.md promises the position-major copy for these keys. As GATK's headers do, both define
END and MIN_DP, which no record has. The control does not define END.
"""

from common import define_key, run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    header_lines = [define_key("FORMAT", name, 1, "Integer") for name in ("DP", "GQ", "MIN_DP")]
    if not is_control:
        header_lines.append(define_key("INFO", "END", 1, "Integer"))
    for name in ("first", "second"):
        records = ["chr1 100 . A C . . . GT:DP:GQ 0/1:30:99"]
        path = write_vcf(directory / f"{name}.vcf", [name], records, header_lines)
        cluster.ingest_batch(name, "--position-fields=GT,DP", "--", path, wait=True)
    result = cluster.run_command("view", "-H", "--fields=GT,DP", "--layout=position", check=False)
    has_bug = result.returncode != 0 or result.stdout.split()[9:] != ["0/1:30"] * 2
    return has_bug, f"{result.stdout=} {result.stderr=}"


run_reproducer(check_promise)
