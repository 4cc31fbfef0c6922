#!/usr/bin/env bash
# Writes one sample's variants as PREFIX.vcf.gz, and its calls at the variants of PANEL, reference
# calls too, as PREFIX.panel.vcf.gz. Both are indexed. A warning counts the variants that no batch
# lists, which get no row.
# Usage: clinical_genome.sh SAMPLE PANEL PREFIX [OPTION...]
set -euo pipefail

fidelis view -s "$1" --non-reference -o "$3.vcf.gz" --write-index=tbi "${@:4}"
fidelis view -s "$1" --variants-file "$2" --force-variants -o "$3.panel.vcf.gz" \
  --write-index=tbi "${@:4}"
