# H59: `wait` counted a voter that had missed a root rotation

Status: open.

**Found by** a model that tested the operator's procedures.

**Symptom.** Such a voter counted as healthy and was not replaced. With 3 other voters stopped after `wait`, scans failed.

**Cause.** Health came from the supervisors and etcd, which use the etcd root. Revision votes use the coordinator's port and certificate.

**Fix.** In each round a supervisor calls the members' coordinators with that certificate. If its connections fail to 4 whose
supervisors answer, it reports itself as isolated. It is then unhealthy as a voter, and no standby. With 4, three faulty voters cannot make
a healthy one report that. The machine judges itself, so that etcd's leader and the maintenance leader agree. A busy coordinator is no failure.

**What remains.** A voter whose own calls succeed, and which refuses connections only on its coordinator port, still counts as healthy.
It was a voter after `wait` in 3 of 3 runs. With 3 other voters then killed, an ingest failed after 40 s in one run, and took 5 s in another,
which had a replacement timeout of 4 s. Scans succeeded within 23 s.

**Not built.** Each supervisor could report the coordinators that it fails to reach, and 4 such reports would make a voter unhealthy. An
overloaded coordinator can fail the connections of all peers at once, so this might replace healthy voters under load. It needs a test under overload.

**Tests.** The regression case H59. `record/wait_counts_voter_with_closed_port.py` shows the remainder, and is expected to fail.

**Cost.** One small call per second from each coordinator to each voter, on a connection of its own.
