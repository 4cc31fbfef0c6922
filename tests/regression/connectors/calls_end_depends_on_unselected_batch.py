"""`calls --batch a --fields END` returns `.` once an unselected batch defines FORMAT/END.

In the control the other batch has no such key.
"""

from common import define_key, run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    records = [f"chr1 100 . A <DEL> . . END={end} GT 0/1" for end in (500, 900)]
    header_lines = [define_key("INFO", "END", 1, "Integer")]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["a1"], records, header_lines))
    records = ["chr2 100 . A G . . . GT 0/1"]
    header_lines = [] if is_control else [define_key("FORMAT", "END", 1, "Integer")]
    cluster.ingest_batch("b", write_vcf(directory / "b.vcf", ["b1"], records, header_lines))
    output = cluster.run_command("calls", "-H", "--batch=a", "--fields=END,GT").stdout
    ends = [line.split("\t")[5] for line in output.splitlines()]
    return ends != ["500", "900"], f"END is {ends}, expected 500 and 900"


run_reproducer(check_promise)
