# W221: a renamed FILTER gave other records a wrong FILTER, or dropped them

Status: fixed.

- **Found by** a model that tested the second fix of [S77](S77-header-keeps-withdrawn-name.md), which caused it. No release has it.
- **Symptom.** If an INFO or FORMAT key had the renamed FILTER's ID, `view` shifted every later FILTER. And `-f PASS,FORMER_ID` omitted the renamed FILTER's records, with exit code 0.
- **Cause.** A FILTER and a key of one name share a dictionary index, which then had two names. A list of filters was refused only if none of it was defined.
- **Fix.** Such a FILTER is renamed only together with the key. A batch with a renamed FILTER refuses a listed name that it does not define, unless the list has all of its new IDs.
- **Faults of the first fix,** which a model found. One new ID sufficed, so a second renaming dropped records again. An unselected batch refused the selected batches' filters.
  And a FILTER that the input named `Hidden_...` counted as renamed; the check now compares the batch's whole prefix.
- **Remainder,** which another model found, and fixed. The exemption of an unselected batch let `--all-sites` and a variant list drop the rows that only it lists, with exit code 0.
  Such a query now fails at a requested record with the renamed FILTER, unless another batch's record forms its stored row. Refusing it at the start would bring back the second fault, and
  letting those records pass would add rows that the list excludes. A review of that found two faults, which are fixed. A record outside the region may join a merged row inside it, so the
  longest record at its position now counts. And a query that drops the rows without a carrier was refused needlessly.
- **Cost.** That also refuses a FILTER that only other batches define. A client cannot tell the two apart without learning the withdrawn name.

**Regression tests.**

- `tests/cluster/test_withdrawal_remains.py::test_filter_with_the_name_of_a_key_keeps_its_index`
- `tests/cluster/test_withdrawal_remains.py::test_identifier_of_a_filter_names_no_withdrawn_sample`
- `tests/cluster/test_withdrawal_remains.py::test_list_of_filters_beside_renamed_ones`
- `tests/cluster/test_renamed_filters.py::test_former_filter_name_drops_no_row_of_an_unselected_batch`
