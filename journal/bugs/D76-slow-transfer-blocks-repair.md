# D76: slow transfer blocks repair

Status: open.

- **Found by** a model that tested the part `storage`.
- **Symptom.** A transfer from a slow disk delays every repair of its stripe.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Kind:** other promise. **Promises:** AVL10 ("at once"), AVL11. **Script:** `slow_transfer_blocks_repair.py`.
- **Trigger:** one disk reads 300 kB/s without a stall, and a position-major chunk (20 MB) is being built from it. Another machine loses a sample-major chunk of that stripe, whose counterpart is on a healthy disk.
- **What happens:** the repair starts only when the slow transfer has ended: after 73 s, against 2 to 4 s in the control. A full-size tile at that rate takes 14 minutes, and the only limit is `kTransferTimeout`, 1 h.
- **Count:** 2 of 2. An earlier form of the script, without the reads that let the node measure its disk, took 20 s; control 0.
- **Cause:** `RepairScheduler::plan_stripe` drops a stripe that has a running job, whatever its margin; only sparse jobs are preempted. `JobPlanner::find_source` and `ChunkRecovery::choose_sources` ignore slow disks, although parity could replace them.
- **Same mistake:** the running job may be a first transposition, a drain or rebalancing, and the delayed work a repair at margin 1 or 0, a commit's repair or an erasure. `JobExecution::run_steps` also publishes a job's finished chunks only with its slowest one.
- **Right:** preempt or join a running job for a due repair, and avoid slow sources.

**Test,** which runs `tests/reproducers/storage/slow_transfer_blocks_repair.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
