# L60: a name cut from that of a withdrawn sample withdraws another person

Status: fixed.

- **Symptom.** `T12` is withdrawn, or was never stored. A list that ends with `T12` is cut to `T1`, and `withdraw --yes -S` erases T1.
- **Cause.** The fix of [L55](L55-truncated-table-withdraws-another-sample.md) compares an unterminated name only with the stored names.
- **Options.** Refusing every unterminated line closes it, but also refuses complete files that editors write.
  The coordinator could refuse such a line if a withdrawn name is longer, which needs a new request and leaves the names that were never stored.
- **Fix.** The second option: the coordinator compares the name with every manifest, so the client no longer lists all samples. A file that was cut
  from a name that no batch has is byte for byte a valid list, and the manual says so.
- **Test.** `test_name_cut_from_a_withdrawn_one_withdraws_nobody`.
