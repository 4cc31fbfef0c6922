# S42: Another batch's header keeps a withdrawn name that is a short number

Status: fixed.

- **Found by** a model that compared the promises with those of 727122b.
- **How it showed.** After `withdraw 4711`, another batch still had `##tumor_sample=4711`, `##SAMPLE=<ID=kid,Father=4711>` and
  `4711.sorted.bam`.
- **Cause.** So that thresholds and years hide no lines ([S7](S7-header-names-withdrawn-sample.md)), a number of up to 6 digits
  counted only after 6 options, or directly before a file extension.
- **Fix.** It also counts as the whole value of any option, attribute or word that denotes an individual (`is_individual_key`), and at
  the start of any file name with such an extension.
- **Test.** `test_number_is_hidden_where_its_context_denotes_a_sample`, whose 8 naming lines all stay without the fix.
- **Limit.** Without such a context, no search can decide: `call 17` and `17.vcf.gz` may mean a sample, a depth or a chromosome.
  Hiding all of them was the first fix of S7, and removed FILTER descriptions and dates from unrelated freezes. The sample's own
  batch hides them all, as 727122b did.
- **Cost.** A line such as `--normal 17`, where 17 is a count, is hidden once a sample 17 is withdrawn.
