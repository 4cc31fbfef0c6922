# S17: Nodes send any reader the stored AC and the hidden INFO keys

Status: open.

- **Found by** a model that read the project's documents.
- **How it shows.** Between a withdrawal and its erasure, a raw read of the site chunk is served.
- **Cause,** from reading the code. Only the client library redacts site columns; a grant covers the whole site chunk.
- **Fix.** None has been tried.
- **Test.** The script of S17 in `tests/regression`, which is expected to fail.
