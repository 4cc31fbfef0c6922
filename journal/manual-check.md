# A check of the manual

## Deployment, a rack's loss and a restore

The tester was a model that had not seen the code. It configured 16 hosts in 7 racks on loopback addresses, started the servers
without systemd, and ingested 4 batches of 200 samples. It then killed a rack of 2 hosts, retired them, and restored a backup to a
new cluster of 7 hosts. It gave each host its own `metrics_address`, because they shared one machine.

- One batch, one sample and a region's counts equaled bcftools' results, as did the total of BRCA1's carriers in the burden test.
- The store's records had the same checksum before the rack's loss, during it, after the repair and after the restore.
- The manual lacked three facts, and now has them: the servers need a writable state directory, which hosts are the initial voters,
  and that `user revoke --machine` waits without output (22 and 25 s here).
- Immediately after the second revocation, `status` showed 6 of 7 healthy voters. That is transient. In one repetition with
  `cluster up --machines 16 --racks 7`, it showed 6 of 7 after the first revocation, and 7 of 7 within 0.6 s without intervention.
  After the second it showed 7 of 7 for all 30 s of polling, and the records were unchanged. A revocation restarts etcd's members in turn,
  so the last one was probably still starting; the logs were not read.
- Not checked: the packages, systemd, a rack's return, and adding its successor.
