"""Samples inside their FORMAT/LEN blocks leave AN where another sample of the batch has a record.

Batch b has 9 samples in a block over 100-199, and one whose A>T at 150 is the trigger. Batch a
has A>G there. As VCF 4.5 specifies, the 9 samples have no value in the record at 150. In the
control that record is at 151.
"""

from common import define_key, run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    position = 151 if is_control else 150
    records = [
        f"chr1 100 . A <*> . . . GT:LEN 0/0:{position - 100}" + " 0/0:100" * 9,
        f"chr1 {position} . A T,<*> . . . GT:LEN 0/1:." + " .:." * 9,
    ]
    names = [f"b{index}" for index in range(10)]
    header_lines = [define_key("FORMAT", "LEN", 1, "Integer")]
    path = write_vcf(directory / "b.vcf", names, records, header_lines)
    path.write_text(path.read_text().replace("VCFv4.2", "VCFv4.5"))
    cluster.ingest_batch("b", path)
    path = write_vcf(directory / "a.vcf", ["a0"], ["chr1 150 . A G . . . GT 0/1"])
    cluster.ingest_batch("a", "--unlisted=reference", path)
    rows = [line.split("\t") for line in cluster.run_command("count", "-H").stdout.splitlines()]
    counts = {row[3]: dict(zip(("AC", "AN", "AF"), row[4:7], strict=True)) for row in rows}
    return counts["G"]["AN"] != "22", f"expected AN=22 for A>G; counts by ALT: {counts}"


run_reproducer(check_promise)
