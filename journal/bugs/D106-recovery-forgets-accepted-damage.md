# D106: a catalog recovery forgot `admin accept-damage`

Status: fixed.

- **Found by** a model that compared the documents with each other.
- **Symptom.** After a recovery, ingests beside a lost site chunk were refused again, although the guarantees say that it restores every acknowledged change.
- **Cause.** The acceptance was a key of etcd alone.
- **Fix.** It is an event, and an earlier version's acceptance gets one. A recovery restores its site groups, which batch IDs identify, and drops its revision: the new catalog
  reuses revisions, so the old one would accept later replacements of disks. A recovery registers the present disks before every commit, so they need no acceptance.
- **Cost.** The command needs a write quorum of the record set, as the ingests after it do. If two histories accepted different losses, the merge keeps one and warns, as for drains.

**Regression tests.**

- `tests/cluster/test_recovered_settings.py::test_recovery_keeps_accepted_damage_but_accepts_no_later_loss`
