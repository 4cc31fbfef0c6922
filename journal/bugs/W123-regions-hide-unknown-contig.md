# W123: with regions, listed variants of a contig with another spelling vanish

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** `chrx:5000100:C:T` was left out under `-r chrX`, without a message.
- **Cause.** An unknown contig counted as outside the regions, and the list knew few spellings.
- **Fix.** `ContigFinder` maps the name, and an unknown one is always reported.
- **Cost.** A list with a contig that the store lacks needs `--force-variants` with regions too.

Tests:

- `tests/cluster/test_contig_identity.py::test_listed_contig_is_mapped_or_reported`
