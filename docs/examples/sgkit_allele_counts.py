"""Prints the position, the count of other alleles and its own count for each allele of a region.

Usage: python sgkit_allele_counts.py REGION
"""

import sys

import sgkit

import fidelis

with fidelis.connect() as client:
    dataset = client.read(
        regions=sys.argv[1], fields=["GT"], info=False, split_alleles=True
    ).to_xarray()

counts = sgkit.count_variant_alleles(dataset)["variant_allele_count"].values
for position, allele_counts in zip(dataset["variant_position"].values, counts, strict=True):
    print(position, *allele_counts)
