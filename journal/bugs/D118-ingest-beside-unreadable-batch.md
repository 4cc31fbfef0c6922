# D118: an ingest is accepted beside a batch that new directories help to leave unreadable

Status: open. No fix was built.

- **Found by** a model that tested the leads of earlier testers.
- **Symptom.** 3 machines of a stripe run on new, empty directories, and a fourth is down or has lost its chunk files. `admin list-damage` lists the batch, and an ingest
  is acknowledged. [The reference](../../docs/reference/backup.md#lost-chunks) says that it is refused. With 4 new directories it is.
- **Cause.** `check_replaced_disks` counts only the slots on new directories, and caches its result until a node registers again.
- **Effect,** by reading. If those 3 disks were only unmounted, their mounts hide at most 3 chunks of each new stripe, which stays readable. The refusal of
  [L27](L27-late-mounts-hide-batch.md) exists for more than 3.
- **Options,** rejected without being built:

  | Option | Why not |
  |---|---|
  | Counting the nodes that are down | It misses lost files. A node that is late after a restart would turn a delay into a final refusal |
  | An inventory of every node of such a stripe | Its result cannot be cached. Until the repair of one replaced disk ends, each silent node would delay every commit, which was [H96](H96-replaced-disks-starve-ingest.md) |
  | Asking the maintenance leader for the damage | Every ingest after a replacement or an added node would depend on the leader's view, which counts a late node as a loss too |

- **Workaround.** After a restart with empty directories, run `fidelis admin list-damage` before the next ingest.

Expected to fail:

- `tests/cluster/test_damage.py::test_three_new_directories_and_another_loss_refuse_an_ingest`
