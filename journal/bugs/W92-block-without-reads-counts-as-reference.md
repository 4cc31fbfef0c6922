# W92: A block without reads counts as reference

Status: fixed.

- **Found by** a model that ingested 50 GATK exome gVCFs, one per batch.
- **Symptom.** GATK writes uncovered blocks as `0/0` with DP=0. AF was off by 2× or more for 394 of 557 alleles.
- **Cause.** Rule 3 read only GT and LEN.
- **Fix.** `read_evidence_cells()` masks a call whose MIN_DP, else DP, is 0, so the nodes and the client share the rule. It
  covers all evidence of a batch with blocks, because gVCF writers also emit single bases without END. In split rows, a
  stored call that starts a LEN block without reads is missing too. Nothing stored changes.
- **Options.** A default of `--min-dp 1` would also mask carriers and blocks without a depth. Reading DP for every batch
  that defines END or `<NON_REF>` would slow the GT scans of joint calls, which keep their gVCFs' header. The first version
  refused `--layout position` for a batch with `--position-fields GT`, which the release serves, so the depth is exempt
  from a forced layout.
- **Limit.** A gVCF with one record per base and no END has no block. It is recognized by `<NON_REF>` or `<*>` in its header.
- **Second model.** It extended that from one sample to several. RGQ, which GenotypeGVCFs defines, exempts a joint call. One
  without RGQ now reads DP beside other batches, at a cost that was not measured. A flag in the manifest would be exact, but
  stored batches lack it, and a probe of the sites would cost a scan per batch and query. It also ran W92 to W95 through Python
  and Dask (`tests/python/test_derived_arrays.py`). Without its PGEN step, `test_joint_call_agreement.py` fails 4 of 11 cases on 94cd9eca.
- **Cost.** CPU seconds of the client and the nodes, 94cd9eca against the fix, in three alternating runs on 3 cores of an
  overloaded machine. For 5,000 rows inside the blocks of 1,000 samples with random depths, `count` takes 0.13–0.14 and 0.16–0.23.
  Split `view --fields GT` takes 0.08–0.15 and 0.15–0.16, and reads 0.05 MB and 7.4 MB.
- **Test.** `test_block_without_reads_gives_missing_cells` and the next two in `tests/cluster/test_derived_calls.py`, seen to
  fail without the fix.
- **Changed tests.** The model in `tests/promises/cells.py` has the new rule.
