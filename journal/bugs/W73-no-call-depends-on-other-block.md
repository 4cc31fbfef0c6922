# W73: A no-call becomes reference because of another sample's FORMAT/LEN block

- **Found by** the model that tested the part `redaction`.
- **How it showed.** A sample was `./.` at a SNP, in no block, and 0/0 at a deletion whose REF covers the SNP. Split rows
  and `count` gave it 0/0 while another sample's block reached the row, and `./.` after that sample's erasure.
- **Cause.** `add_length_blocks` enables rule 3 for the whole batch, and `derive_from_blocks` accepted a variant's REF alone.
- **Fix.** Where the batch has a record at the position, the sample's own LEN must reach the row.
- **Test.** `test_no_call_is_independent_of_other_block`.
- **Cost.** One comparison per uncalled sample; not timed.

**Regression tests.**

- `tests/cluster/test_length_block_counts.py::test_no_call_is_independent_of_other_block`
