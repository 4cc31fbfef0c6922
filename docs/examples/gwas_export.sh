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
plink=(plink2 --allow-extra-chr --memory 1024)
if ((${#shards[@]} == 0)); then
  echo "no allele passes the filters" >&2
  exit 1
fi
merged=$4
if ((${#plink_filter[@]} > 0)); then merged=$4-merge; fi
if ((${#shards[@]} == 1)); then
  cp "${shards[0]}.pgen" "$merged.pgen"
else
  # plink2 concatenates shards only if their contigs are in an order of its own, which depends on
  # the shard boundaries. So it gets the rows numbered on one contig.
  row_count=0
  for shard in "${shards[@]}"; do
    awk -F '\t' -v OFS='\t' -v row="$row_count" \
      'BEGIN { print "#CHROM", "POS", "ID", "REF", "ALT" } !/^#/ { print 1, ++row, $3, $4, $5 }' \
      "$shard.pvar" > "$shard.rows"
    row_count=$((row_count + $(grep -cv '^#' "$shard.rows")))
    echo "$shard.pgen $shard.rows $shard.psam"
  done > "$4.shards"
  "${plink[@]}" --pmerge-list "$4.shards" --indiv-sort none --out "$merged"
  rm "${shards[@]/%/.rows}"
fi
{
  sed -n '/^[^#]/q; /^##fidelis_shard=/!p' "${shards[0]}.pvar"
  grep -hv '^#' "${variant_files[@]}"
} > "$merged.pvar"
cp "$4.1.psam" "$merged.psam"
if ((${#plink_filter[@]} > 0)); then
  "${plink[@]}" --pfile "$merged" "${plink_filter[@]}" --make-pgen --out "$4"
  rm "$merged".{pgen,pvar,psam}
fi
# plink2 omits a column FID of zeros, which regenie needs.
cp "$4.1.psam" "$4.psam"
