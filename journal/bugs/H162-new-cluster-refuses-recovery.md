# H162: a recovery took a new cluster's disks for empty ones

Status: fixed.

- **Found by** CI: `test_recovery_during_a_restore_keeps_the_order` deletes etcd's data soon after a first start. It is a regression of W117's fix.
- **Symptom.** `admin recover-catalog` waited for its timeout, and failed with "the running nodes have empty disks, and this is no first start".
- **Cause.** A coordinator consumes its token once a node has registered. The nodes then get the node list, but the machine list about a second later. `cluster up` took any record
  for a used disk and issued no token, while the recovery counted only events and the machine list.
- **Fix.** The node list counts too. Only an admitted catalog writes it, and without a machine list a recovery needs a read quorum of the nodes that it names.
- **Rejected.** Consuming the token only after the machine list, which leaves it valid for longer.

Test:

- `tests/cluster/test_first_start.py::test_catalog_is_recovered_before_the_first_machine_list`
