#!/usr/bin/env python3
"""Prints the BED file for `fidelis ingest --callable` from the indexed gVCFs of a batch.

A base is callable if at least --min-fraction of the samples have a call there with --min-dp reads.
A haploid call needs half as many. On chrY, only the samples with a haploid call count.
It needs bcftools, and 4 bytes per base of a contig.
"""

import argparse
import subprocess
from pathlib import Path

import numpy as np


def run_bcftools(*arguments: str) -> list[str]:
    return subprocess.check_output(["bcftools", *arguments], text=True).splitlines()


def read_covered_ranges(path: str, contig: str, min_depth: int) -> tuple[list[list[int]], bool]:
    """Returns disjoint, zero-based, half-open ranges, and whether the sample has a haploid call."""
    ranges: list[list[int]] = []
    has_haploid_call = False
    columns = "%POS0 %END[ %GT %MIN_DP %DP]\n"
    for line in run_bcftools("query", "--allow-undef-tags", "-r", contig, "-f", columns, path):
        start, end, genotype, block_depth, site_depth = line.split()
        depth = site_depth if block_depth == "." else block_depth
        is_haploid = genotype.isdigit()
        if "." in genotype or depth == "." or int(depth) * (1 + is_haploid) < min_depth:
            continue
        has_haploid_call |= is_haploid
        if ranges and int(start) <= ranges[-1][1]:
            ranges[-1][1] = max(ranges[-1][1], int(end))
        else:
            ranges.append([int(start), int(end)])
    return ranges, has_haploid_call


def print_callable_ranges(paths: list[str], contig: str, min_depth: int, fraction: float) -> None:
    # By position, the change in the number of covered samples.
    changes = np.zeros(1, np.int32)
    sample_count = 0
    for path in paths:
        ranges, has_haploid_call = read_covered_ranges(path, contig, min_depth)
        if contig in ("chrY", "Y") and not has_haploid_call:
            continue
        sample_count += 1
        starts, ends = np.array(ranges, np.int64).reshape(-1, 2).T
        changes.resize(max(len(changes), ends.max(initial=0) + 1), refcheck=False)
        changes[starts] += 1
        changes[ends] -= 1
    is_callable = np.cumsum(changes, out=changes) >= max(1, fraction * sample_count)
    for start, end in np.flatnonzero(np.diff(is_callable, prepend=False)).reshape(-1, 2):
        print(contig, start, end, sep="\t")


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--gvcf-list", type=Path, required=True, help="a file with one path per line")
parser.add_argument("--min-dp", type=int, default=10)
parser.add_argument("--min-fraction", type=float, default=0.9)
parser.add_argument("contigs", nargs="+")
options = parser.parse_args()
gvcf_paths = [line for line in options.gvcf_list.read_text().splitlines() if line]
for contig_name in options.contigs:
    print_callable_ranges(gvcf_paths, contig_name, options.min_dp, options.min_fraction)
