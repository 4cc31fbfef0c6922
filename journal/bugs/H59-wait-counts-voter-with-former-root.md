# H59: `wait` counted a voter that had missed a root rotation

Status: fixed.

**Found by** a model that tested the operator's procedures.

**Symptom.** Such a voter counted as healthy and was not replaced. With 3 other voters stopped after `wait`, scans failed.

**Cause.** Health came from the supervisors and etcd, which use the etcd root. Revision votes use the coordinator's port and certificate.

**Fix.** In each round a supervisor calls the members' coordinators with that certificate. If its connections fail to 4 whose
supervisors answer, it reports itself as isolated. It is then unhealthy as a voter, and no standby. With 4, three faulty voters cannot make
a healthy one report that. The machine judges itself, so that etcd's leader and the maintenance leader agree. A busy coordinator is no failure.

**Second fix.** A voter whose own calls succeed, and whose coordinator port was closed, still counted as healthy. With 3 other voters then
killed, an ingest failed after 41 s. Now each member reports the coordinators, of standbys too, that accepted no TCP connection in two
successive calls while their supervisors were heard. A machine adds those members to its own failed links, with the same threshold of 4.

**Overload.** The kernel accepts TCP connections for a coordinator that gets no CPU, so only a full listen backlog looks like a closed port.
A machine ignores the reports for 30 s after its backlog was more than half full. In one run with 8 coordinators on one core, 720 sessions for 30 s
and a replacement timeout of 4 s, no machine reported itself as isolated. A full backlog was tested only in the unit test below.

**Rejected.** Reporting every failed call: a coordinator that stalls for 4 s fails those of all peers at once. A call to the own port: a
firewall usually lets it pass.

**Tests.** The regression tests below. `test_wait_excludes_voter_with_closed_port`, also with `--drop --standby`;
`RpcTest.ConnectFailsAtAClosedPortButNotAtAStalledServer`; `RpcTest.BacklogIsCongestedUntilTheServerAccepts`.

**Cost.** One small call per second between each coordinator and each voter, in both directions, on a connection of its own.
Detection takes two failed connections, each of 4 s if the port drops packets.

**Regression tests.**

- `tests/cluster/test_host_keys.py::test_wait_excludes_voter_with_former_root`
- `tests/fault/test_maintenance_partitions.py::test_wait_excludes_voter_with_closed_port`
