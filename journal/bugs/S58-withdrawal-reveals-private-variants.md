# S58: a withdrawal reveals the sample's private variants

Status: open.

- **Symptom.** A batch of variant sites lists a site only if it has a carrier. After a withdrawal, and after its erasure, the rows
  with AC=0 are therefore the variants that only the withdrawn samples carried. Every reader gets them.
- **Cause.** An erasure removes cells, and keeps the site list.
- **Requirements.** No remaining sample's call changes, and no row that the input had with AC=0. AC and AN stay the same at the alleles
  that other batches list, later ones included. The batch stops listing a record whose only carriers were withdrawn at the
  acknowledgment, and the erasure removes it from the disks.
- **They contradict each other.** Of `100 A G GT 0/1 0/0 ./.`, the first sample is withdrawn, and a later batch has a carrier. These are
  the answers of `view` and `count`, with the record and without it:

  | Declaration | The record | The two remaining calls | AC | AN | AF |
  |---|---|---|---|---|---|
  | Any | Kept, as now | `0/0 ./.` | 1 | 4 | 0.25 |
  | None, the default | Removed | `./. ./.` | 1 | 2 | Undefined |
  | `--unlisted reference` | Removed | `0/0 0/0` | 1 | 6 | 0.167 |

  To give the first line for any later batch, the store must keep the allele. And that answer shows a reader that the batch listed an
  allele of which it has no carrier. Only a record of a declared batch, in which all remaining calls are `0/0` without other fields, can go
  without changing an answer.
- **Options.** None was built.

  | Option | Leak | Answers |
  |---|---|---|
  | Remove the record | None, but for private alleles of multiallelic records | Those of a joint call without the sample. A no-call becomes an assumed `0/0`, GQ and DP are destroyed, and a freeze's AN and AF change |
  | Form no row from it, but serve the rows of other batches | The disks keep it, and readers see each allele that another batch lists | Unchanged, but an export of the batch alone lacks the remaining samples' calls there |
  | Keep it as `ALT=.` | Its position, which identifies nearly as well | Split rows keep their calls, and stored rows lose them |

  Only the first ends the leak, and it changes other people's calls irreversibly. The README's workaround has its effect, where a data
  manager accepts that.
- **What the first two need.**
  - A mark for the records that had no carrier in the input, from the ingest. Nodes serve no cell of a withdrawn sample, and a task that
    told whether one is a carrier would leak more. For a batch of an earlier version, the withdrawal must set the marks before it is
    acknowledged, by a count of the whole batch. After a completed erasure nothing tells the cases apart.
  - Until the erasure, a Usage task for GT over all remaining samples, which removes sites before the merge, as `shorten_spans` does. That
    includes `view -G`, `--variants` and `--dry-run`. Readers fetch site pages whole, so the nodes must filter those too.
  - From the erasure, a placeholder without position and alleles in the site chunk, since tiles address sites by index. The manifest's
    first and last positions of a span must be replaced as well.
  - A withdrawal count in the mark, as for FORMAT keys. Otherwise every withdrawal fails all running queries and datasets of its batch.
  - A rule for multiallelic records: removing one ALT drops the remaining samples' AD and PL elements, and a `*` in a later record still
    shows a private deletion.
- **Test.** `test_private_allele_of_a_withdrawn_sample_forms_no_row`, which is expected to fail.
