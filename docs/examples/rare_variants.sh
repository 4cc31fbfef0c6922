#!/usr/bin/env bash
# Lists the alleles of a region whose frequency is below 1%, with their counts. An allele has no AF,
# and so is not listed, where a batch that was ingested without --unlisted lacks it.
# Usage: rare_variants.sh REGION [OPTION...], where an option is such as --unlisted=reference
set -euo pipefail

fidelis view -r "$@" --split-alleles --fields GT -Ou |
  bcftools query --include 'AC > 0 && AF < 0.01' --format '%CHROM\t%POS\t%REF\t%ALT\t%AC\t%AN\n'
