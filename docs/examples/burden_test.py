"""Tests, for each gene of a VEP table, whether cases carry more rare high-impact alleles.

PHENOTYPES is a TSV with the columns IID and CASE (1 or 0).
"""

import argparse
import tempfile

import pandas as pd
from scipy.stats import fisher_exact

import fidelis

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("vep_table")
parser.add_argument("phenotypes")
parser.add_argument("--freeze")
parser.add_argument("--min-gq", type=int)
parser.add_argument("--min-dp", type=int)
arguments = parser.parse_args()

with open(arguments.vep_table) as file:
    comment_count = sum(line.startswith("##") for line in file)
vep = pd.read_table(arguments.vep_table, skiprows=comment_count, dtype=str)
vep = vep[vep["Consequence"].str.contains("stop_gained|frameshift|splice_donor|splice_acceptor")]
phenotypes = pd.read_table(arguments.phenotypes, dtype={"IID": str})

client = fidelis.connect()
print("GENE", "CASE_CARRIERS", "CONTROL_CARRIERS", "P", sep="\t")
for gene, rows in vep.groupby("Gene"):
    with tempfile.NamedTemporaryFile() as mask:
        rows.to_csv(mask.name, sep="\t", index=False)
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
