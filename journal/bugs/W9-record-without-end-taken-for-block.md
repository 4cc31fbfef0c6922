# W9: one `ALT=.` record with SVTYPE cancels `--unlisted reference`

A model that tested the part `answers` found it. A singleton among 100 samples had AF=0.5.

**Cause.** `Record::is_reference_block` took any structural INFO pair for END, and ingest stored the result as
`has_reference_blocks`.

**Fix.** A block needs a valid END, or FORMAT/LEN. `ALT=.` with SVTYPE or SVLEN is no block even with END, because that
is what trimming leaves of a `<DEL>`. Manifests now have `profile_version` 1. For a flagged batch of version 0,
`correct_batch_profile` reads sites until it finds a block.

**Tests.** The regression test below; `test_trimmed_structural_record_is_no_block` in
`tests/cluster/test_allele_frequency.py`; `tests/cluster/test_stored_profiles.py`, on a store of 727122b.

**Cost.** A query across batches opens one more site scan for each earlier batch with blocks. For a wrongly flagged
batch it reads all sites, until the batch is ingested again.

**Options and limits.** Refusing every flagged batch that defines SVTYPE would have refused correct ones. A batch of
0.1.0 has no flag, and is still judged by its first 4,096 records.

**Regression tests.**

- `tests/cluster/test_assumed_cells.py::test_record_without_end_is_no_block`
