"""Ingests literal records under a fixed header, and reads rows by column name."""

from harness.batch_inputs import make_sample_names

STORE_HEADER = """##fileformat=VCFv4.2
##contig=<ID=chr1,length=248956422>
##contig=<ID=chr2,length=242193529>
##contig=<ID=chrX,length=156040895>
##contig=<ID=chrY,length=57227415>
##FILTER=<ID=LowQual,Description="Low quality">
##INFO=<ID=END,Number=1,Type=Integer,Description="Last position">
##INFO=<ID=SVLEN,Number=.,Type=Integer,Description="Length">
##INFO=<ID=SVTYPE,Number=1,Type=String,Description="Type">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Depth">
##FORMAT=<ID=GQ,Number=1,Type=Integer,Description="Quality">
"""


class RecordStore:
    """A cluster, and the directory of its input files."""

    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.directory = directory

    def ingest_records(self, batch_name, sample_names, records, *options, header=STORE_HEADER):
        """The columns of `records` are separated by spaces."""
        path = self.directory / f"{batch_name}.vcf"
        columns = ["#CHROM", "POS", "ID", "REF", "ALT", "QUAL", "FILTER", "INFO", "FORMAT"] + list(
            sample_names
        )
        with path.open("w") as output:
            output.write(header + "\t".join(columns) + "\n")
            output.writelines(record.replace(" ", "\t") + "\n" for record in records)
        self.cluster.ingest_batch(batch_name, path, "--threads", 2, *options)
        return path

    def run_query(self, *arguments, **options):
        return self.cluster.run_command(*arguments, check=False, **options)

    def read_rows(self, *arguments):
        """Returns one dictionary per row of `view`, `count` or `calls`, by column name."""
        text = self.cluster.run_command(*arguments).stdout
        names, *rows = [line.split("\t") for line in text.splitlines() if line[:2] != "##"]
        return [dict(zip(names, row, strict=True)) for row in rows]


def ingest_block_cohort(store, has_staggered_blocks):
    """Stores 17,000 SNVs of sample V0, and a batch of 520 samples with blocks of LEN=520.

    Staggered blocks start at another position for each sample, as in a merged VCF 4.5 gVCF.
    """
    sample_count, site_count = 520, 17000
    header = STORE_HEADER.replace("VCFv4.2", "VCFv4.5")
    header += '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">\n'

    def make_block(offset):
        cells = [".:." if has_staggered_blocks else "0/0:520"] * sample_count
        cells[offset % sample_count] = "0/0:520"
        return f"chr1 {offset + 1} . A <*> . . . GT:LEN " + " ".join(cells)

    offsets = range(0, site_count, 1 if has_staggered_blocks else 520)
    names = make_sample_names("G", sample_count)
    store.ingest_records("blocks", names, map(make_block, offsets), header=header)
    records = (f"chr1 {offset + 1} . A G . PASS . GT 0/1" for offset in range(site_count))
    store.ingest_records("variants", ["V0"], records)
    store.cluster.wait_for_chunks()
