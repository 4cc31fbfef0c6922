#!/usr/bin/env bash
# Lists the variants of a region whose allele frequency is below 1%, with their counts.
# Usage: rare_variants.sh REGION
set -euo pipefail

fidelis view -r "$1" --fields GT -Ou |
  bcftools view --include 'N_ALT == 1 && AC > 0 && AC / AN < 0.01' -Ou |
  bcftools query --format '%CHROM\t%POS\t%REF\t%ALT\t%AC\t%AN\n'
