#!/usr/bin/env python3
"""Combines the indexed GRCh38 gVCFs of a batch into the variant rows of one contig, with Hail.

A non-carrier gets its block's GT, GQ and least depth, and no call where it has no read.
"""

import argparse
import tempfile
from pathlib import Path

import hail as hl

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--gvcf-list", type=Path, required=True, help="a file with one path per line")
parser.add_argument("--contig", required=True)
parser.add_argument("-o", "--output", required=True, help="a path that ends in .vcf.bgz")
options = parser.parse_args()

with tempfile.TemporaryDirectory() as directory:
    hl.init(quiet=True, log=f"{directory}/hail.log", tmp_dir=directory)
    reference = hl.get_reference("GRCh38")
    ends = [
        hl.Locus(options.contig, end, reference) for end in (1, reference.lengths[options.contig])
    ]
    hl.vds.new_combiner(
        gvcf_paths=[line for line in options.gvcf_list.read_text().splitlines() if line],
        intervals=[hl.Interval(*ends, includes_end=True)],
        reference_genome=reference,
        output_path=f"{directory}/batch.vds",
        temp_path=directory,
    ).run()
    matrix = hl.vds.to_dense_mt(hl.vds.read_vds(f"{directory}/batch.vds"))
    # DeepVariant's blocks have no DP, and GATK writes GT=0/0 at DP=0.
    depth = hl.coalesce(matrix.MIN_DP, matrix.DP)
    call = hl.or_missing(hl.coalesce(depth > 0, True), hl.vds.lgt_to_gt(matrix.LGT, matrix.LA))
    matrix = matrix.select_entries("GQ", "LA", "LAD", "LPL", GT=call, DP=depth)
    hl.export_vcf(matrix, options.output)
