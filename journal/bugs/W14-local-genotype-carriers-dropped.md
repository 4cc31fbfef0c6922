# W14: carriers in LGT are omitted

A model that tested the part `answers` found it. With GT in the header, or with `|0|1` in LGT, AC was 0.

**Cause.** `make_record_schema` looked for LGT only without GT, `parse_genotype_text` rejected a phase prefix, and any
unreadable LGT became a missing call.

**Fix.** Each record uses its GT, else its LGT. The three shortcuts that read only GT (carrier search, the calls
operator and the count table) skip such batches. An unreadable LGT fails the query with the batch's name. Only the
recount after a withdrawal takes it as missing, so that no stored value blocks an erasure.

**Tests.** The regression tests below; `tests/cluster/test_call_fields.py`.

**Cost.** A batch that defines both fields loses the packed GT paths.

**Options and limits.** The derived GT has no phase prefix; LGT keeps it, also when split. Refusing a bad LGT at ingest
would not have helped stored batches.

**Review of `--fields LGT`.** A model that tested the fix found that this refused valid batches, because absent cells were
derived from an LGT whose LAA was not read. Calls are now derived only if the output depends on them
(`test_lgt_without_its_local_alleles_is_returned_across_batches`).

**Review of `--layout position`.** The fix refused a batch with `--position-fields GT` whose header defines LGT, even if no record
needs it (`test_unused_local_genotype_allows_position_layout`). Such a query now first reads the FORMAT keys of
its sites, and is refused only if one has LGT without GT (`test_position_layout_needs_lgt_only_for_records_without_gt`). That costs a
second read of the sites. Falling back to the other layout would hide an absent copy.

**After a withdrawal.** A plain `view` of a batch with an unreadable LGT worked until a sample was withdrawn, and then failed, because
it recomputed AC. A view of all remaining samples now counts as the recount does, so it equals `view -G`
(`test_unreadable_local_genotype_blocks_no_erasure`). `count`, `calls`, `--non-reference` and other subsets still fail.

**Regression tests.**

- `tests/cluster/test_field_selection.py::test_local_genotype_carriers_are_counted`
- `tests/cluster/test_field_selection.py::test_unused_local_genotype_allows_position_layout`
