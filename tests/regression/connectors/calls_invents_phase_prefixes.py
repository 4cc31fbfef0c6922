"""`calls` and Arrow return `/0|1` for the `0|1` of a VCF 4.4 file that bcftools 1.16 made BCF.

The control ingests the same records as text.
"""

from common import TriggerError, run_reproducer, write_vcf

import fidelis
from harness import run_program

GENOTYPES = ["0|1", "1|1", "0/1", "1"]


def check_promise(cluster, directory, is_control):
    record = "chr1 100 . A G . PASS . GT " + " ".join(GENOTYPES)
    path = write_vcf(directory / "a.vcf", ["a", "b", "c", "d"], [record])
    path.write_text(path.read_text().replace("VCFv4.2", "VCFv4.4"))
    if not is_control:
        run_program("bcftools", "view", "-Ob", "-o", directory / "a.bcf", path)
        path = directory / "a.bcf"
    cluster.ingest_batch("a", path)
    viewed = cluster.view_records("--split-alleles")[1].split("\t")[9:]
    if viewed != GENOTYPES:
        raise TriggerError(f"view returned {viewed}, expected {GENOTYPES}")
    lines = cluster.run_command("calls", "-H").stdout.splitlines()
    listed = [line.split("\t")[5] for line in lines]
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        streamed = client.calls().read_all()["GT"].to_pylist()
    has_bug = listed != GENOTYPES or streamed != GENOTYPES
    return has_bug, f"input and view {GENOTYPES}, calls {listed}, Arrow {streamed}"


run_reproducer(check_promise)
