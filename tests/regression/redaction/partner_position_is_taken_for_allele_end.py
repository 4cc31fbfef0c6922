"""The END of a translocation, a position on CHR2, is taken for the end of its allele.

ANS11, ANS16: its carriers are missing at all unlisted sites up to that number, and a batch whose
blocks or callable regions end before it is missing in its row. The control's END is before POS.
"""

from common import define_key, run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    keys = [define_key("INFO", "END", 1, "Integer"), define_key("INFO", "CHR2", 1, "String")]
    info = f"CHR2=chr2;END={5 if is_control else 90000}"
    (directory / "callable.bed").write_text("chr1\t0\t60000\n")
    batches = {
        "a": [
            f"chr1 100 . A <TRA> . . {info} GT 0/1",
            f"chr1 200 . A A[chr2:90000[ . . {info} GT 0/1",
            "chr1 7000 . A <DEL> . . CHR2=chr1;END=7100 GT 0/1",
        ],
        "b": ["chr1 5000 . A G . . . GT 0/1", "chr1 7050 . A G . . . GT 0/1"],
    }
    for name, records in batches.items():
        path = write_vcf(directory / f"{name}.vcf", [name], records, keys)
        options = ["--unlisted=reference", f"--callable={directory / 'callable.bed'}"]
        cluster.ingest_batch(name, *options, path)
    answers = [
        [" ".join(row.split()[9:]) for row in cluster.view_records("-H", *form)]
        for form in ([], ["--merge-alleles"], ["--split-alleles"])
    ]
    counts = [row.split()[5] for row in cluster.run_command("count", "-H").stdout.splitlines()]
    expected = ["0/1 0/0", "0/1 0/0", "0/0 0/1", "0/1 0/0", "./. 0/1"]
    return answers != [expected] * 3 or counts != list("44442"), f"GT={answers} AN={counts}"


run_reproducer(check_promise)
