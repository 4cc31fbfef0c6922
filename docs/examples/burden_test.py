"""Tests, for each gene of a VEP table, whether cases carry more rare high-impact alleles.

PHENOTYPES is a TSV with the columns IID and CASE (1 or 0).
"""

import argparse
import sys
import tempfile

import pandas as pd
from scipy.stats import fisher_exact

import fidelis

# Every release of VEP rates these terms HIGH. A column IMPACT adds those of its own release.
HIGH_IMPACT_PATTERN = (
    r"\b(?:stop_gained|frameshift_variant|splice_(?:donor|acceptor)_variant|(?:start|stop)_lost"
    r"|transcript_(?:ablation|amplification))\b"
)

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("vep_table")
parser.add_argument("phenotypes")
parser.add_argument("--freeze")
parser.add_argument("--min-gq", type=int)
parser.add_argument("--min-dp", type=int)
arguments = parser.parse_args()

with open(arguments.vep_table) as file:
    comments = [line for line in file if line.startswith("##")]
vep = pd.read_table(arguments.vep_table, skiprows=len(comments), dtype=str, na_filter=False)
vep = vep[vep["Consequence"].str.contains(HIGH_IMPACT_PATTERN) | (vep.get("IMPACT") == "HIGH")]
phenotypes = pd.read_table(arguments.phenotypes, converters={"IID": str})
if set(phenotypes["CASE"].dropna()) != {0, 1}:
    sys.exit("CASE must be 1 for a case, 0 for a control or NA, and both groups need a sample")

client = fidelis.connect()
print("GENE", "CASE_CARRIERS", "CONTROL_CARRIERS", "P", sep="\t")
for gene, rows in vep.groupby("Gene"):
    with tempfile.NamedTemporaryFile("w") as mask:
        # The comments state the assembly, which the query checks.
        mask.writelines([*comments, rows.to_csv(sep="\t", index=False)])
        mask.flush()
        calls = client.calls(
            samples=phenotypes["IID"],
            fields="GT",
            variants_file=mask.name,
            max_af=0.01,
            freeze=arguments.freeze,
            min_gq=arguments.min_gq,
            min_dp=arguments.min_dp,
        ).read_pandas()
    is_carrier = phenotypes["IID"].isin(calls["SAMPLE"])
    groups = [is_carrier[phenotypes["CASE"] == status] for status in (1, 0)]
    table = [[group.sum(), len(group) - group.sum()] for group in groups]
    p_value = fisher_exact(table, "greater").pvalue
    print(gene, table[0][0], table[1][0], f"{p_value:.3g}", sep="\t")
