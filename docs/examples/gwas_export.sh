#!/usr/bin/env bash
# Exports the common, well called alleles of a freeze as PREFIX.pgen, from N shards. On a
# scheduler, each iteration is one task. The columns FID and SEX of SAMPLES reach the .psam file.
# Usage: gwas_export.sh FREEZE SAMPLES N PREFIX [OPTION...]
set -euo pipefail

# The bounds of `view` test GT, so plink2 filters an export with dosages.
view_filter=(--min-af 0.01:minor --max-missing-fraction 0.1)
plink_filter=()
if [[ " ${*:5} " =~ \ --fields[\ =]([^\ ]*,)?DS[\ ,] ]]; then
  view_filter=()
  plink_filter=(--maf 0.01 --geno 0.1 dosage)
fi

variant_files=()
for shard in $(seq "$3"); do
  fidelis view --freeze "$1" -S "$2" --shard "$shard/$3" --split-alleles --no-info \
    "${view_filter[@]}" --set-id '%CHROM:%POS:%REF:%ALT' -o "$4.$shard.pgen" "${@:5}"
  variant_files+=("$4.$shard.pvar")
done

# plink2 would merge shards with different samples, and so keep a withdrawn one.
digest_count=$(grep -h -m 1 '^##fidelis_snapshot_digest=' "${variant_files[@]}" | sort -u | wc -l)
for path in "${variant_files[@]}"; do
  if ((digest_count != 1)) || ! cmp -s "${path%.pvar}.psam" "$4.1.psam"; then
    echo "the shards differ in their snapshot or samples, as after a withdrawal; export them again" >&2
    exit 1
  fi
done

# plink2 refuses a shard without variants, and a list of one shard.
mapfile -t shards < <(grep -lv '^#' "${variant_files[@]}" | sed 's/\.pvar$//')
printf '%s\n' "${shards[@]}" > "$4.shards"
plink=(plink2 --allow-extra-chr --memory 1024 --out "$4")
if ((${#shards[@]} == 0)); then
  echo "no allele passes the filters" >&2
  exit 1
elif ((${#shards[@]} == 1)); then
  "${plink[@]}" --pfile "${shards[0]}" "${plink_filter[@]}" --make-pgen
elif ((${#plink_filter[@]} == 0)); then
  "${plink[@]}" --pmerge-list "$4.shards" --indiv-sort none
else
  "${plink[@]}" --pmerge-list "$4.shards" --indiv-sort none "${plink_filter[@]}" --make-pgen
  rm "$4"-merge.{pgen,pvar,psam}
fi
# plink2 omits a column FID of zeros, which regenie needs.
cp "$4.1.psam" "$4.psam"
