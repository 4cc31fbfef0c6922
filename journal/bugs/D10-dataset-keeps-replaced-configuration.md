# D10: Datasets kept a replaced client.toml

- **Found by** the model that tested the part `clients`.
- **How it showed.** A new client's `read()` worked, while its dataset called the former coordinators.
- **Cause.** The chunks' connections were cached by process and path alone.
- **Fix.** Each has its file's change time, and is replaced when that differs.
- **Test.** The script of D10 in `tests/regression`.
- **Cost.** Three `stat` calls for each chunk.
