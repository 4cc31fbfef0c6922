"""The peers of decode_speed.py. Each converts a batch once, and returns a function for queries."""

import functools
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy
import pgenlib

from harness import run_program


@dataclass(frozen=True)
class Query:
    """A gene across all samples, or one sample's genome."""

    region: str = ""
    sample_name: str = ""


Reader = Callable[[Query], object]


def run_silently(*command: object) -> None:
    run_program(*command, stdout=subprocess.DEVNULL, timeout=None)


def write_bcf(*arguments: object, path: Path) -> Path:
    run_silently("bcftools", *arguments, "--threads=8", "-Ob", "--output", path)
    run_silently("bcftools", "index", "--force", "--threads=8", path)
    return path


def get_sample_path(bcf_path: Path, query: Query) -> Path:
    return bcf_path.with_suffix(f".{query.sample_name}.bcf")


def get_bcftools_command(bcf_path: Path, query: Query) -> list[object]:
    if query.region:
        return ["bcftools", "view", "-Ou", "-r", query.region, bcf_path]
    return ["bcftools", "view", "-Ou", get_sample_path(bcf_path, query)]


def find_site_ranges(bcf_path: Path, queries: list[Query]) -> dict[Query, range]:
    """Returns the record indexes of each region, for the libraries that select by index."""
    lines = run_program("bcftools", "query", "-f", "%CHROM %POS\n", bcf_path).stdout.splitlines()
    sites = [(contig, int(position)) for contig, position in map(str.split, lines)]
    ranges = {}
    for query in set(queries):
        contig, start, end = query.region.replace("-", ":").split(":")
        first_site, last_site = (contig, int(start)), (contig, int(end))
        indexes = [index for index, site in enumerate(sites) if first_site <= site <= last_site]
        ranges[query] = range(indexes[0], indexes[-1] + 1)
    return ranges


def open_bcftools(bcf_path: Path, queries: list[Query]) -> Reader:
    """Reads a genome from a file of that sample alone."""
    for query in set(queries):
        if query.sample_name:
            # Fidelis recomputes AF with AC and AN.
            subset_path = bcf_path.with_suffix(".subset.bcf")
            filled_path = bcf_path.with_suffix(".filled.bcf")
            run_silently(
                "bcftools", "view", "-s", query.sample_name, "-Ou", "-o", subset_path, bcf_path
            )
            run_silently(
                "bcftools", "+fill-tags", "-Ou", "-o", filled_path, subset_path, "--", "-tAF"
            )
            write_bcf("view", filled_path, path=get_sample_path(bcf_path, query))
    return lambda query: run_silently(*get_bcftools_command(bcf_path, query))


def open_savvy(bcf_path: Path, _: list[Query]) -> Reader:
    path = bcf_path.with_suffix(".sav")
    run_silently("sav", "import", "--phasing=none", bcf_path, path)
    return lambda query: run_silently("sav", "export", "-Obcf", "-0", "-r", query.region, path)


def open_zarr(bcf_path: Path, queries: list[Query]) -> Reader:
    import zarr  # noqa: PLC0415 - the other peers do not need it.

    path = bcf_path.with_suffix(".vcz")
    run_silently("vcf2zarr", "convert", "--force", "-p", 16, bcf_path, path)
    derived_names = ("call_genotype_mask", "call_genotype_phased")
    arrays = [
        array
        for name, array in zarr.open_group(path, mode="r").arrays()
        if name.startswith("call_") and name not in derived_names
    ]
    ranges = find_site_ranges(bcf_path, queries)
    return lambda query: [array[ranges[query].start : ranges[query].stop] for array in arrays]


@functools.cache
def write_pgen(bcf_path: Path) -> Path:
    prefix = bcf_path.with_suffix("")
    run_silently("plink2", "--bcf", bcf_path, "--allow-extra-chr", "--make-pgen", "--out", prefix)
    return prefix


def open_pgen_reader(prefix: Path) -> pgenlib.PgenReader:
    variants = pgenlib.PvarReader(f"{prefix}.pvar".encode())
    return pgenlib.PgenReader(f"{prefix}.pgen".encode(), pvar=variants)


def has_equal_pgen_calls(pgen_path: Path, bcf_path: Path, query: Query) -> bool:
    """Compares the alleles and phases of `pgen_path` with plink2's for a region of `bcf_path`."""
    readers = [open_pgen_reader(pgen_path.with_suffix("")), open_pgen_reader(write_pgen(bcf_path))]
    sites = find_site_ranges(bcf_path, [query])[query]
    sample_count = readers[1].get_raw_sample_ct()

    def read_calls(reader: pgenlib.PgenReader, variant_index: int) -> bytes:
        alleles = numpy.empty(2 * sample_count, numpy.int32)
        phases = numpy.empty(sample_count, numpy.uint8)
        reader.read_alleles_and_phasepresent(variant_index, alleles, phases)
        return alleles.tobytes() + phases.tobytes()

    return readers[0].get_variant_ct() == len(sites) and all(
        read_calls(readers[0], index) == read_calls(readers[1], site)
        for index, site in enumerate(sites)
    )


def open_plink2(bcf_path: Path, _: list[Query]) -> Reader:
    paths = ("--pfile", write_pgen(bcf_path), "--out", bcf_path.with_suffix(".export"))
    options = ("--threads", 1, "--allow-extra-chr", "--max-alleles", 2, "--make-bed")

    def read_region(query: Query) -> None:
        contig, start, end = query.region.replace("-", ":").split(":")
        run_silently(
            "plink2", *options, "--chr", contig, "--from-bp", start, "--to-bp", end, *paths
        )

    return read_region


def open_pgenlib(bcf_path: Path, queries: list[Query]) -> Reader:
    """Reads ALT counts, its fastest form, into one buffer that stays in the core's cache."""
    reader = open_pgen_reader(write_pgen(bcf_path))
    sample_count = reader.get_raw_sample_ct()
    counts = numpy.empty((max(1, 2**19 // sample_count), sample_count), numpy.int8)
    ranges = find_site_ranges(bcf_path, queries)

    def read_region(query: Query) -> None:
        sites = ranges[query]
        for first_index in sites[:: len(counts)]:
            reader.read_range(first_index, min(first_index + len(counts), sites.stop), counts)

    return read_region


PEERS: dict[str, Callable[[Path, list[Query]], Reader]] = {
    "bcftools": open_bcftools,
    "sav": open_savvy,
    "zarr-python": open_zarr,
    "plink2": open_plink2,
    "pgenlib": open_pgenlib,
}
GENOTYPE_ONLY_PEERS = ("plink2", "pgenlib")
