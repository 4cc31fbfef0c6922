"""Tests, for each gene of a VEP table, whether cases carry more rare high-impact alleles.

PHENOTYPES is a TSV with the columns IID and CASE (1 or 0).
Usage: burden_test.py VEP_TABLE PHENOTYPES
"""

import sys
import tempfile

import pandas as pd
from scipy.stats import fisher_exact

import fidelis

vep_path, phenotype_path = sys.argv[1:]
with open(vep_path) as file:
    comment_count = sum(line.startswith("##") for line in file)
vep = pd.read_table(vep_path, skiprows=comment_count, dtype=str)
vep = vep[vep["Consequence"].str.contains("stop_gained|frameshift|splice_donor|splice_acceptor")]
phenotypes = pd.read_table(phenotype_path, dtype={"IID": str})

client = fidelis.connect()
print("GENE", "CASE_CARRIERS", "CONTROL_CARRIERS", "P", sep="\t")
for gene, rows in vep.groupby("Gene"):
    with tempfile.NamedTemporaryFile() as mask:
        rows.to_csv(mask.name, sep="\t", index=False)
        calls = client.calls(
            samples=phenotypes["IID"], fields="GT", variants_file=mask.name, max_af=0.01
        ).read_pandas()
    is_carrier = phenotypes["IID"].isin(calls["SAMPLE"])
    groups = [is_carrier[phenotypes["CASE"] == status] for status in (1, 0)]
    table = [[group.sum(), len(group) - group.sum()] for group in groups]
    print(gene, table[0][0], table[1][0], fisher_exact(table, "greater").pvalue, sep="\t")
