#!/usr/bin/env bash
# Tests each allele of a region for association with a phenotype, in the samples that have one.
# PHENOTYPES has the header "#IID<tab>NAME" and a line per sample. The result is PREFIX.NAME.glm.*.
# Usage: association_test.sh REGION PHENOTYPES PREFIX [OPTION...]
set -euo pipefail

fidelis view -r "$1" -S <(tail -n +2 "$2" | cut -f 1) --no-info --split-alleles \
  -o "$3.pgen" "${@:4}"
plink2 --pfile "$3" --pheno "$2" --glm allow-no-covars --allow-extra-chr --memory 1024 --out "$3"
