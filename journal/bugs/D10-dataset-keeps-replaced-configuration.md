# D10: Datasets kept a replaced client.toml

- **Found by** the model that tested the part `clients`.
- **How it showed.** A new client's `read()` worked, while its dataset called the former coordinators.
- **Cause.** The chunks' connections were cached by process and path alone.
- **Fix.** Each has its file's change time, and is replaced when that differs.
- **Test.** The regression test below.
- **Cost.** Three `stat` calls for each chunk.

**Regression tests.**

- `tests/python/test_dataset_serialization.py::test_dataset_uses_current_configuration`
