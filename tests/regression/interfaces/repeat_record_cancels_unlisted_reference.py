"""One monomorphic repeat record cancels `--unlisted reference` on all contigs (ANS13, ANS16).

ExpansionHunter, HipSTR and TRGT write such a record as ALT=. with END, and without SVTYPE. Nothing
warns, and a singleton among 100 samples gets a defined AF of 0.5. The control's record has an ALT.
"""

from common import define_key, run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    path = write_vcf(directory / "a.vcf", ["A0"], ["chr1 100 . A G . . . GT 0/1"])
    cluster.ingest_batch("a", "--unlisted=reference", path)
    alternate = "<STR21>" if is_control else "."
    records = [
        "chr1 200 . A G . . . GT 0/1" + " 0/0" * 98,
        f"chr2 5000 . C {alternate} . PASS END=5060;RU=CGG GT" + " 0/0" * 99,
    ]
    keys = [define_key("INFO", "END", 1, "Integer"), define_key("INFO", "RU", 1, "String")]
    path = write_vcf(directory / "b.vcf", [f"B{index}" for index in range(99)], records, keys)
    ingest = cluster.run_command("ingest", "--batch=b", "--unlisted=reference", path, check=False)
    if "block" in ingest.stderr:
        return False, f"the ingest reports the conflict: {ingest.stderr.strip()}"
    ingest.check_returncode()
    counts = cluster.run_command("count", "-H", "-r", "chr1:100").stdout.split()[4:7]
    return counts[2] not in ("0.005", "."), f"AC, AN and AF are {counts}, expected AF=0.005"


run_reproducer(check_promise)
