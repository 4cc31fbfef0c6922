# M20: A region of batches with varied annotations exceeds the memory limit

Status: open.

- **Found by** the model that tested the part `budgets`.
- **Symptom.** `view` of 7,700 sites in 25 batches, with 1 KB of compressed INFO each, takes 567 MiB at 192M.
- **Cause.** M15's fix bounds only the decoded sites. Each batch's search still returns up to 8,192 compressed ones.
- **Fix.** None has been tried. The client could send a byte limit, which `site_search.cc` compares with the pages' stored sizes.
- **Test.** `interfaces/region_of_varied_annotations_exceeds_limit.py`, which is expected to fail.
