# W24: the carrier of a deletion in bases is `0/0` for the same `<DEL>`

A model that tested the part `answers` found it. The 1/1 carrier of an 801-base deletion was reference, with a defined
AF.

**Cause.** Only symbolic alleles and breakends counted as structural.

**Fix.** `may_be_same_event` also pairs a symbolic allele with one of at least 50 bases, or of half its length, and two
alleles in bases if one has a REF of over 200. Ingest records alleles of 50 bases among the structural starts.

**Tests.** The regression test below; `test_carrier_of_a_deletion_in_bases_is_not_reference` in
`tests/cluster/test_structural_alleles.py`.

**Cost.** More contigs exceed 4,096 structural starts, so more long alleles have no AF.

**Earlier batches** lack those starts, so `find_structural_starts` reads them from the sites before a query derives absent
cells (`test_starts_of_structural_alleles_in_bases` in `tests/cluster/test_stored_profiles.py`, on a store of 727122b). Such
a query reads its alleles twice: `count` of two batches of 2,000,000 sites took 1.52, 1.75 and 1.73 s before, and 1.89, 2.31
and 1.94 s after, on an overloaded machine. Treating their starts as unknown would have removed the AF of every long allele
beside every earlier batch.

**Review.** A model that tested the fix found that the carrier of a 45-base insertion was `0/0` for `<INS>` with
SVLEN=50, whose span gives no length. Its SVLEN now counts (`tests/cluster/test_structural_alleles.py`).

**Regression tests.**

- `tests/cluster/test_allele_identity.py::test_sequence_resolved_deletion_carrier_is_not_reference`
