# W24: the carrier of a deletion in bases is `0/0` for the same `<DEL>`

A model that tested the part `answers` found it. The 1/1 carrier of an 801-base deletion was reference, with a defined
AF.

**Cause.** Only symbolic alleles and breakends counted as structural.

**Fix.** `may_be_same_event` also pairs a symbolic allele with one of at least 50 bases, or of half its length, and two
alleles in bases if one has a REF of over 200. Ingest records alleles of 50 bases among the structural starts.

**Tests.** The script in `tests/regression`; `test_carrier_of_a_deletion_in_bases_is_not_reference` in
`tests/cluster/test_structural_alleles.py`.

**Cost.** More contigs exceed 4,096 structural starts, so more long alleles have no AF.

**Options and limits.** Earlier batches lack those starts. For them, the carrier of such an allele that starts over 200
bases inside a symbolic one is still assumed to be reference, until the batch is ingested again. Treating their starts
as unknown would have removed the AF of every long allele beside every earlier batch.
