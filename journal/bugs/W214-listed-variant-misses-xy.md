# W214: a listed variant of X misses its record on `XY`

Status: fixed.

- **Found by** a model that tested the fixes of earlier bugs.
- **Symptom.** `score -r XY` and `count -r XY` omitted it without a warning, and without `-r` it was in no batch.
- **Cause.** A list's contig was mapped to one of the store's.
- **Fix.** An entry of X or of a pseudoautosomal contig is searched on all of them.
- **Cost.** In such a store, those entries take one pattern per contig, and each contig's query reports a missing one.

Tests:

- `tests/cluster/test_contig_identity.py::test_listed_variant_matches_on_each_pseudoautosomal_contig`
