#!/usr/bin/env bash
# Exports the common, well called alleles of a freeze as PREFIX.pgen, from N shards. On a
# scheduler, each iteration is one task. The columns FID and SEX of SAMPLES reach the .psam file.
# Usage: gwas_export.sh FREEZE SAMPLES N PREFIX [OPTION...], where N is at least 2
set -euo pipefail

for shard in $(seq "$3"); do
  fidelis view --freeze "$1" -S "$2" --shard "$shard/$3" --split-alleles --no-info \
    --min-af 0.01:minor --max-missing-fraction 0.1 --set-id '%CHROM:%POS:%REF:%ALT' \
    -o "$4.$shard.pgen" "${@:5}"
  # plink2 refuses a shard without variants.
  if grep -qv '^#' "$4.$shard.pvar"; then echo "$4.$shard"; fi
done > "$4.shards"
plink2 --pmerge-list "$4.shards" --indiv-sort none --memory 1024 --out "$4"
