# Lead: measured ploidies stay in etcd after a withdrawal

No promise is broken.

- **A batch's** are deleted. Their key and its pages are under `manifests/ATTEMPT/`, and the withdrawal's transaction deletes that prefix.
  A measurement that ends later stores nothing, because each of its writes requires the revision of the batch's record (from reading).
- **A sample's** stay, as do the ploidies of the manifest. [What remains](../../docs/reference/withdrawal.md#what-remains) lists them. Clients receive
  them redacted, so WDR7 holds.

A model ran `test_withdrawals_redact_and_delete_measured_ploidies`, which checks the deleted key and the redaction on 7 machines. It passed.
