# D115: the searches for distant spellings filled the audit log

Status: fixed.

- **Found by** a model that tested the fix of [W152](W152-shifted-indel-carrier-is-reference.md). No release had it.
- **Symptom.** One `count` of 25 sparse batches with 3% complex alleles wrote 2,328 audit lines in place of 1, and took 6 to 9 s in place of 0.3 s.
- **Cause.** Each search planned its own scan at a coordinator.
- **Fix.** A search of sites uses the query's snapshot if that lists its site groups. It still plans a scan for the calls of a match, outside those site groups,
  and in a batch with a withdrawal or with over 4,096 listed slots.
- **Remainder,** which another model found, and fixed. Once a withdrawal or their age had ended the query's grants, each search renewed them by itself: 238 audit lines for 300 rows.
  A search now starts with the grants that an earlier one has renewed, which gave 1 line.
- **Cost.** The searches remain, one per row and batch. For W152's two sparse batches, three alternating runs on an overloaded machine took 1.1, 1.3 and 1.5 s before W152,
  5.9, 12.6 and 7.3 s after it, and 3.2, 7.2 and 3.5 s now. The 25 batches were not timed again. A cache of the sites was not tried.

Tests:

- `tests/cluster/test_allele_spellings.py::test_search_of_distant_sites_adds_no_audit_line`
- `tests/cluster/test_search_grants.py::test_searches_do_not_renew_their_grants_singly`
