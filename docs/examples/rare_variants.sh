#!/usr/bin/env bash
# Lists the alleles of a region whose frequency is at most 1%, with their counts. It stops at an
# allele whose frequency is too uncertain, as where a batch without --unlisted lacks it.
# Usage: rare_variants.sh REGION [OPTION...], where an option is such as --unlisted=reference
set -euo pipefail

fidelis view -r "$@" --split-alleles --min-ac 1 --max-af 0.01 --fields GT -Ou |
  bcftools query --format '%CHROM\t%POS\t%REF\t%ALT\t%AC\t%AN\n'
