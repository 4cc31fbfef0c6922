# W160: with `--all-sites`, a male's chrY cell is diploid

Status: fixed.

- **Found by** a model that retested the fixes of earlier bugs.
- **Symptom.** The cell is `./.`, and `.` if the carrier is selected too.
- **Cause.** A row without a selected call was always diploid.
- **Fix.** It has the greatest recorded ploidy of the selected samples. The promise checker's exemption is removed.
- **Cost.** None.
- **Options.** The shape of the unselected batch's GT can reveal the ploidy of a withdrawn sample.

Tests:

- `tests/cluster/test_row_sources.py::test_row_without_a_call_has_the_ploidy_of_the_samples`
