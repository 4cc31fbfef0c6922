"""WDR3, WDR6: a running `view` of one whole batch keeps the stored AC and AN after a withdrawal.

docs/withdrawal.md: "Their later cells are missing, and later rows have the recomputed AC, AN and
AF." The consumer of `view` stalls, a sample is withdrawn, and the consumer continues. In the later
rows the sample's cell is missing, but AC, AN and AC_Het still count it, so AC minus the other cells
is the withdrawn genotype. The control starts the `view` after the withdrawal.
"""

import subprocess

from common import GENOTYPES, Batch, TriggerNotReached, Universe, run_reproducer

from harness import Cluster


def reproduce(directory, arguments):
    batch = Batch(Universe(30000), "week1", 60, seed=1)
    sample_index = 7
    withdrawn_name = batch.samples[sample_index]
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch(
            batch.name, batch.write_vcf(directory / "in.vcf"), "--threads=2", wait=True
        )
        if arguments.control:
            cluster.run_command("withdraw", "--yes", withdrawn_name)
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        with cluster.start_command("view", "--memory-limit=8M", "--threads=2", **pipes) as view:
            header = next(line for line in view.stdout if line.startswith("#CHROM"))
            cluster.run_command("withdraw", "--yes", withdrawn_name)
            lines, stderr = view.stdout.readlines(), view.stderr.read()
    if view.returncode != 0:
        return False, f"view refused to continue: {stderr.strip()}"
    names = header.split()[9:]
    later_count = stale_count = hidden_key_count = carrier_count = derived_count = 0
    for row_index, line in enumerate(lines):
        columns = line.split()
        cells = dict(zip(names, columns[9:], strict=False))
        if cells.get(withdrawn_name, "./.:.:.") != "./.:.:.":
            continue
        later_count += 1
        info = dict(item.split("=") for item in columns[7].split(";") if "=" in item)
        alleles = "".join(cell[:3] for cell in cells.values())
        excess_count = int(info["AC"]) - alleles.count("1")
        excess_number = int(info["AN"]) - alleles.count("0") - alleles.count("1")
        stale_count += (excess_count, excess_number) != (0, 0)
        hidden_key_count += "AC_Het" in info
        genotype = GENOTYPES[batch.genotypes[row_index, sample_index]]
        carrier_count += "1" in genotype
        derived_count += "1" in genotype and excess_count == genotype.count("1")
    if later_count == 0:
        raise TriggerNotReached("view had read all cells before the withdrawal")
    return stale_count > 0 or hidden_key_count > 0, (
        f"of {later_count} rows without the withdrawn cell, {stale_count} count it in AC or AN and "
        f"{hidden_key_count} have AC_Het; subtraction gives {derived_count} of its {carrier_count} "
        "non-reference genotypes there"
    )


run_reproducer(reproduce, __doc__)
