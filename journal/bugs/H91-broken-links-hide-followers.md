# H91: One voter with 2 broken links kept the catalog down after a power cut

Status: fixed.

- **Found by** a model that reviewed the fixes of H56 and H73, which also gave the cause and proposed the fix.
- **How it showed.** The 4 members with the longest logs started and elected a leader, but one of them had no link to the other 2
  followers. The remaining 3 members never joined, and no scan succeeded.
- **Cause.** A supervisor asked its member for its status only if it had heard of 4 running members. No follower had, so each reported no
  leader. A member joins only through a follower, and the leader's report disabled the yielding of H56.
- **Fix.** A supervisor also asks if another member reports a leader. A transfer to a follower with too few links fails, but the
  re-election raises the term, which is all that a joining member needs.
- **Test.** `test_start_finds_followers_behind_broken_links`.
- **Cost.** None known.

**Regression tests.**

- `tests/fault/test_cold_starts.py::test_start_finds_followers_behind_broken_links`
