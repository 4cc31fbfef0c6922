# H107: After labelling, `wait` could return with most voters in one rack

Status: fixed.

- **Found by** `tests/fault/test_rack_faults.py`, in 1 of its first 4 runs. No release had it.
- **Symptom.** `wait` returned within a second of the labels, with 5 voters in rack-0. That rack then failed, and all service stopped.
- **Cause.** The nodes report their labels sooner than the supervisors exchange theirs, and `wait` asked only the supervisors.
- **Fix.** With 7 or more racks, `wait` also continues while the nodes' labels put 4 voters in one rack. If no replacement can begin, `wait` times out
  and a drain fails after 20 s, as they do without a standby.
- **Options.** Requiring equal labels in both views would block `wait` forever on one mistyped file.
- **Test.** `test_wait_does_not_end_before_the_coordinators_have_their_labels`.
- **Cost.** One pass over the machines for each poll of `wait`.
