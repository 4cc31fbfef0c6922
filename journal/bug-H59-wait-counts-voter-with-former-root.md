# H59: `wait` counted a voter that had missed a root rotation

**Found by** a model that tested the operator's procedures.

**Symptom.** Such a voter counted as healthy and was not replaced. With 3 other voters stopped after `wait`, scans failed.

**Cause.** Health came from the supervisors and etcd, which use the etcd root. Revision votes use the coordinator's port and certificate.

**Fix.** In each round a supervisor calls the members' coordinators with that certificate. If its connections fail to 4 whose
supervisors answer, it reports itself as isolated. It is then unhealthy as a voter, and no standby. With 4, three faulty voters cannot make
a healthy one report that. The machine judges itself, so that etcd's leader and the maintenance leader agree. A busy coordinator is no failure.

**Not covered.** A coordinator whose own calls succeed, and which refuses connections on that one port.

**Tests.** The regression case H59.

**Cost.** One small call per second from each coordinator to each voter, on a connection of its own.
