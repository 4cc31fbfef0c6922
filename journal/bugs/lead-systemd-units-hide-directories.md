# Lead: the systemd units lack `RequiresMountsFor`, and hide directories that `cluster configure` accepts

**Confirmed by reading, and fixed. The units were not run under systemd.**

- `PrivateTmp` gives a service its own `/tmp` and `/var/tmp`, and deletes them when it stops. A node creates its data directory, so one below either path would work until the first restart. `ProtectHome` would keep
  a node below `/home` from starting. Both settings are gone. Refusing those paths in `cluster configure` would also refuse them to deployments without systemd, and miss edited files.
- `ProtectSystem=full` stays: a directory below `/usr` or `/etc` fails at the first start, by name, and loses nothing.
- Both units now require the mounts of `/var/lib/fidelis`. The node's template cannot name its data directory. Instead the node [exits while its disk is not mounted](L27-late-mounts-hide-batch.md), and systemd restarts it.
