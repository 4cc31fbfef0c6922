# D89: the alerts for corruption, disk space and certificate reloads miss their conditions

Status: fixed.

- **Found by** models that evaluated the rules on the metrics of real servers.
- **Symptom.** None fired for a corrupt chunk that was found at a start, for a disk that other files fill, or for a key that cannot be loaded.
- **Cause.** `increase()` needs an earlier sample. The capacity was chunks plus free bytes. Only a new connection tried a reload.
- **Fix.** The rules for corruption, write errors and the audit log also fire for a positive counter that is new or has restarted. The capacity is the
  file system's size. Each scrape reloads the certificate files, and the expiry also covers the certificates in use.
- **Cost.** `fidelis_node_disk_capacity_bytes` changes its meaning. A new Prometheus server reports old events once.

**Regression tests.**

- `tests/cluster/test_monitoring.py::test_alert_fires_for_an_event_before_the_first_scrape`
- `tests/cluster/test_monitoring.py::test_disk_capacity_includes_other_files`
- `tests/cluster/test_certificate_reload.py::test_each_scrape_reports_a_key_that_cannot_be_loaded`
