"""Large batches of random cells, which NumPy formats."""

import numpy as np

CONTIGS = ["chr1", "chr2", "chr3"]
SITE_SPACING = 10
GENOTYPES = ["0/0", "0/1", "1/1", "./."]
MISSING_GENOTYPE = 3


class SiteList:
    """Biallelic sites at distinct positions. Each batch lists a subset of them."""

    def __init__(self, sites_per_contig, seed=0):
        generator = np.random.default_rng(seed)
        self.sites_per_contig = sites_per_contig
        self.site_count = sites_per_contig * len(CONTIGS)
        self.frequencies = generator.beta(0.25, 2.5, self.site_count)
        self.annotations = [
            "g" + generator.bytes(int(size)).hex()
            for size in generator.integers(1, 12, self.site_count)
        ]

    def get_locus(self, site_index):
        contig_index, offset = divmod(int(site_index), self.sites_per_contig)
        return CONTIGS[contig_index], (offset + 1) * SITE_SPACING

    def get_site_index(self, contig, position):
        return CONTIGS.index(contig) * self.sites_per_contig + int(position) // SITE_SPACING - 1


class RandomBatch:
    """Random GT:DP:GQ cells, indexed by listed site and sample. DP and GQ have two digits."""

    def __init__(
        self, site_list, name, sample_count, seed, site_fraction=1.0, unlisted="reference"
    ):
        generator = np.random.default_rng(seed)
        self.site_list, self.name, self.unlisted = site_list, name, unlisted
        self.samples = [f"{name}_{index:04}" for index in range(sample_count)]
        self.is_listed = generator.random(site_list.site_count) < site_fraction
        self.site_indexes = np.flatnonzero(self.is_listed)
        self.row_indexes = np.maximum(np.cumsum(self.is_listed) - 1, 0)
        shape = (len(self.site_indexes), sample_count)
        frequencies = site_list.frequencies[self.site_indexes, None].astype(np.float32)
        self.genotypes = np.zeros(shape, np.uint8)
        for _ in range(2):
            self.genotypes += generator.random(shape, np.float32) < frequencies
        self.genotypes[generator.integers(0, 100, shape, np.uint8) == 0] = MISSING_GENOTYPE
        self.depths = generator.integers(10, 60, shape, np.uint8)
        self.qualities = generator.integers(1, 10, shape, np.uint8) * np.uint8(11)
        is_called = self.genotypes != MISSING_GENOTYPE
        self.allele_counts = (self.genotypes * is_called).sum(1)
        self.allele_numbers = 2 * is_called.sum(1)
        self.heterozygote_counts = (self.genotypes == 1).sum(1)

    def write_vcf(self, path, contigs=CONTIGS):
        header = ["##fileformat=VCFv4.2"]
        header += [f"##contig=<ID={name},length=100000000>" for name in CONTIGS]
        for kind, key, number, value_type in [
            ("INFO", "AC", "A", "Integer"),
            ("INFO", "AN", "1", "Integer"),
            ("INFO", "AC_Het", "A", "Integer"),
            ("INFO", "CSQ", "1", "String"),
            ("FORMAT", "GT", "1", "String"),
            ("FORMAT", "DP", "1", "Integer"),
            ("FORMAT", "GQ", "1", "Integer"),
        ]:
            header.append(f'##{kind}=<ID={key},Number={number},Type={value_type},Description="x">')
        columns = ["#CHROM", "POS", "ID", "REF", "ALT", "QUAL", "FILTER", "INFO", "FORMAT"]
        header.append("\t".join(columns + self.samples))
        text = np.empty((*self.genotypes.shape, 10), np.uint8)
        text[:] = np.frombuffer(b"\t0/0:00:00", np.uint8)
        text[..., 1] = np.frombuffer(b"001.", np.uint8)[self.genotypes]
        text[..., 3] = np.frombuffer(b"011.", np.uint8)[self.genotypes]
        for offset, values in ((5, self.depths), (8, self.qualities)):
            text[..., offset] += values // 10
            text[..., offset + 1] += values % 10
        with open(path, "wb") as file:
            file.write(("\n".join(header) + "\n").encode())
            for row_index, site_index in enumerate(self.site_indexes.tolist()):
                contig, position = self.site_list.get_locus(site_index)
                if contig not in contigs:
                    continue
                file.write(
                    f"{contig}\t{position}\trs{site_index}\tA\tC\t.\tPASS\t"
                    f"AC={self.allele_counts[row_index]};AN={self.allele_numbers[row_index]};"
                    f"AC_Het={self.heterozygote_counts[row_index]};"
                    f"CSQ={self.site_list.annotations[site_index]}\tGT:DP:GQ".encode()
                    + text[row_index].tobytes()
                    + b"\n"
                )
        return path
