# D112: a withdrawal from an unselected batch with FORMAT/LEN failed running queries

Status: fixed.

- **Found by** a model that compared the table of running queries with withdrawals during scans. Version 0.3.0 has it too.
- **Symptom.** `count --batch B --all-sites`, or with `--variants`, failed with a conflict when a sample of another batch with FORMAT/LEN was withdrawn.
- **Cause.** A scan depended on the stored spans of every batch whose sites it read, and a withdrawal may shorten those. But an unselected batch gives split rows only its alleles.
- **Fix.** Such a scan, and the search for a variant list, computes that batch's spans from REF, END and SVLEN. A node serves them although a withdrawal hides the stored
  spans, and the client caches such pages under another key. Until the erasure, the scan also no longer reads that batch's tiles for LEN.
- **Not changed.** Without `--split-alleles`, `view --all-sites` returns the unselected batch's blocks as rows. Their spans decide the regions and the derived cells, so the
  withdrawal does affect that query. The reference's table lacked this case.
- **Cost.** The spans of such a batch are computed for each record. That was not timed.

**Regression tests.**

- `tests/python/test_unselected_lengths.py::test_withdrawal_from_an_unselected_batch_fails_no_split_query`
- `tests/python/test_unselected_lengths.py::test_cached_sites_of_an_unselected_batch_shorten_no_block`
