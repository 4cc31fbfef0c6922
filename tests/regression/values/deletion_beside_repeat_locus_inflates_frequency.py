"""An allele that partly overlaps a monomorphic repeat locus has a defined AF of 0.5 for 0.005.

ANS11, ANS16: rule 4 of docs/matrix.md does not count such a locus. A left-aligned deletion in a
repeat starts one base before it. The control's locus has an ALT allele without a carrier.
"""

from common import define_key, run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    path = write_vcf(directory / "a.vcf", ["A0"], ["chr1 4999 . ACGG A . . . GT 0/1"])
    cluster.ingest_batch("a", "--unlisted=reference", path)
    alternate = "CGGCGGCGGCAG" if is_control else "."
    records = [f"chr1 5000 . {'CGG' * 4} {alternate} . PASS END=5011;PERIOD=3 GT" + " 0/0" * 99]
    keys = [define_key("INFO", name, 1, "Integer") for name in ("END", "PERIOD")]
    path = write_vcf(directory / "b.vcf", [f"B{index}" for index in range(99)], records, keys)
    cluster.ingest_batch("b", "--unlisted=reference", path)
    counts = cluster.run_command("count", "-H", "-rchr1:4999").stdout.split()[4:7]
    return counts[2] not in ("0.005", "."), f"AC, AN and AF are {counts}, expected AF=0.005"


run_reproducer(check_promise)
