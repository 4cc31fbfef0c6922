"""ING4, B7: a batch of 20,000 samples may have any ploidy on all contigs of GRCh38.

Each of the 3,366 contigs of the full analysis set has one record, and one sample is haploid, as a
control such as CHM13 may be called. In the control that sample is diploid.
"""

from common import IS_CONTROL, format_header, format_record, get_last_line, run_check, write_vcf

SAMPLES = [f"S{number}" for number in range(20_000)]
CONTIGS = [f"chrUn_{number}_decoy" for number in range(3_366)]


def check_ingest(cluster, directory):
    cells = ["1/1" if IS_CONTROL else "1", "0/1"] + ["0/0"] * (len(SAMPLES) - 2)
    records = (format_record(contig, 100, cells) for contig in CONTIGS)
    path = write_vcf(directory / "in.vcf", format_header(CONTIGS, SAMPLES), records)
    result = cluster.run_command("ingest", "--batch=week-1", "--threads=2", path, check=False)
    if result.returncode != 0:
        return f"ingest exited with {result.returncode}: {get_last_line(result)}"
    row_count = len(cluster.run_command("view", "-H", "-s", "S1").stdout.splitlines())
    return None if row_count == len(CONTIGS) else f"the batch has {row_count=}"


run_check(check_ingest)
