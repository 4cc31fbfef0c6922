"""WDR3: a running query's rows after a withdrawal have the recomputed AC, AN and AF.

A reader opens scan() before a withdrawal, and reads its first block after `withdraw` has exited.
The withdrawn sample's cells are missing, but AC is the stored one, so subtracting the other
samples gives that sample's genotypes. Maintenance is paused only to hold the interval before the
erasure open. The control opens the scan after the withdrawal.
"""

import random
import warnings

from common import define_key, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    warnings.simplefilter("ignore")
    rng = random.Random(1)
    rows = [rng.choices(range(3), k=4) for _ in range(30)]
    records = [
        f"chr1 {100 + index} . A G . . AC={sum(row)};AN=8 GT "
        + " ".join(("0/0", "0/1", "1/1")[count] for count in row)
        for index, row in enumerate(rows)
    ]
    keys = [define_key("INFO", "AC", "A", "Integer"), define_key("INFO", "AN", 1, "Integer")]
    path = write_vcf(directory / "a.vcf", ["S0", "S1", "S2", "S3"], records, keys)
    cluster.ingest_batch("a", path, wait=True)
    cluster.run_command(
        "user", "add", "ada", "--role=reader", "--output-directory", directory / "ada"
    )
    cluster.run_command("admin", "pause-maintenance")
    client = fidelis.connect(directory / "ada" / "client.toml", thread_count=2)
    blocks = None if is_control else client.scan()
    cluster.run_command("withdraw", "S0", "--yes")
    differences = ""
    try:
        for block in blocks or client.scan():
            counts = block["variant_AC"][:, 0]
            remainders = counts - (block["call_genotype"] > 0).sum(axis=(1, 2))
            differences += "".join(map(str, remainders[counts >= 0]))
    except fidelis.ConflictError as error:
        return False, f"the scan failed: {error}"
    genotypes = "".join(str(row[0]) for row in rows)
    return (
        bool(differences.strip("0")),
        f"AC minus the returned cells is {differences}; the withdrawn sample has {genotypes}",
    )


if __name__ == "__main__":
    run_reproducer(check_promise)
