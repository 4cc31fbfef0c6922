# W149: a repeat locus with an unknown key voids `--unlisted reference`

Status: fixed.

- **Found by** a model that retested the fixes of earlier bugs.
- **Symptom.** One record `C . END=5005;UNIT=CAG` makes its batch missing at every other batch's site, with a defined AF of 0.5
  for 0.005.
- **Cause.** The record has the form of a reference block, and blocks outrank the declaration.
- **Fix.** An ingest with `--unlisted reference` refuses a first block with `ALT=.` and END. For a stored batch, or with the
  query's `--unlisted reference`, the rows that its records do not cover have no AF, unless the header or the first 4,096 records
  show a gVCF.
- **Cost.** A gVCF with such blocks must be ingested without that declaration, which had no effect. A query probes the first sites
  of a batch with blocks, that policy and no `<NON_REF>`, `<*>` or LEN in its header.

Tests:

- `tests/cluster/test_frequency_bias.py::test_ambiguous_block_contradicts_the_declaration`
- `tests/cluster/test_stored_declarations.py::test_ambiguous_block_and_erased_local_alleles`
