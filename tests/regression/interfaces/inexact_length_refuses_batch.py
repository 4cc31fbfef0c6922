"""An inexact SVLEN that decides no span refuses a batch that 727122b accepted (ING4, ANS1).

NanoVar writes `SVLEN=>N` beside END for an insertion that no read spans. CHANGELOG.md does not
list the refusal. The control has exact lengths.
"""

from common import define_key, run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    prefix = "" if is_control else ">"
    records = [
        f"chr1 100 . N <INS> . PASS END=101;SVLEN={prefix}1200 GT 0/1",
        f"chr1 500 . N <DEL> . PASS END=900;SVLEN={prefix}400 GT 0/1",
    ]
    lines = [define_key("INFO", "END", 1, "Integer"), define_key("INFO", "SVLEN", 1, "String")]
    path = write_vcf(directory / "a.vcf", ["S1"], records, lines)
    result = cluster.run_command("ingest", "--batch=a", path, check=False)
    if result.returncode != 0 and "SVLEN" in result.stderr:
        return True, result.stderr.strip()
    returned_records = [line.replace("\t", " ") for line in cluster.view_records()[1:]]
    return returned_records != records, f"records={returned_records}"


run_reproducer(check_promise)
