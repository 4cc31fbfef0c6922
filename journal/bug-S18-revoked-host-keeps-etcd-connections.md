# S18: A revoked host keeps its etcd connections and grant keys

Status: open.

- **Found by** a model that read the project's documents.
- **How it shows.** A write through a connection from before `user revoke --machine` is accepted.
- **Cause,** from reading the code. etcd checks revocations only in the handshake, and grant keys are replaced only by their
  schedule.
- **Fix.** None has been tried.
- **Test.** The script of S18 in `tests/regression`, which is expected to fail. It covers the connections, not the grant
  keys.
