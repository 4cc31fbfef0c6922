# H168: after a withdrawal, a lost tile failed the variant lists of intact batches

Status: fixed.

- **Found by** a model that tested the fixes of S58 and S44, which caused it. No release has it.
- **Symptom.** Batch A has lost a tile, and a sample of it is withdrawn, so its erasure stays pending. `count --batch B --variants ...` failed with A's error, although B lists the variant.
  If A defines FORMAT/LEN, so did every later position of the contig.
- **Cause.** The search for the variants, and the scan, read A's tiles for its private records and for its spans, whether or not a row depended on them.
- **Fix.** The search first takes the records of such a batch as undecided. It reads its tiles only at the variants that no selected batch lists. The later scans
  still try them, for an allele that the batch lists twice, but go on without. An unselected batch gives a list only alleles, so its LEN is not read (D112).
- **Options.** Ignoring the error in the search too would return a private variant as a row.
- **Cost.** Until the erasure, a list takes up to two further scans of the sites at its matches. `--all-sites` still needs the tiles, since they decide its rows.

**Regression tests.**

- `tests/cluster/test_private_variants.py::test_lost_tile_fails_no_listed_variant_of_another_batch`
