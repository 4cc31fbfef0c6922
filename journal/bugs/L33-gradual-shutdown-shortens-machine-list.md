# L33: after a gradual shutdown, a recovery waited for too few machines

**Found by** a model that tested the operator's procedures.

**Symptom.** 13 of 20 hosts stopped 10 s before the voters, etcd was lost, and the 13 booted 25 s late. `recover-catalog` did not
wait for them, and dropped a finished part.

**Cause.** The machine list names the holders of the records, which are copied within seconds. A recovery also reads the chunks,
which are repaired much later. A version on the list (H57) does not help, because the short list was the latest.

**Fix.** The list keeps a node that is down or drained in `other_chunk_holders` while a stripe refers to it. A recovery waits for
those too, until no node has started for 30 s. After that, a stripe with too few chunks stops it (L31). The audit drops them after their repair: within 30 s, and before `wait` or `drain` returns.

**Rejected.** Keeping them among the holders of the records. An ordinary restart would then wait for them, although it needs no chunk.
The first version refused a recovery without them. The script of W58 showed that this refuses one whose stripes are all readable.
That script recognized a shorter list by the size of its file; it now counts the machines that are listed with both nodes.

**Tests.** The regression test below; `MachineListTest.OtherChunkHoldersAreNoRecordHolders`.

**Cost.** While such a node exists, the records are audited every 30 s, and each audit parses stripes until it has found each of these nodes. Not measured.

**Regression tests.**

- `tests/fault/test_recovery_durability.py::test_part_survives_gradual_shutdown`
