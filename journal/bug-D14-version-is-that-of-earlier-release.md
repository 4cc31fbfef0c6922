# D14: The packages and `--version` still say 0.1.0

Status: open.

- **Found by** a model that read the project's documents.
- **How it shows.** The changelog calls 0.1.0 the earlier, incompatible release.
- **Cause,** from reading the code. CMakeLists.txt and pyproject.toml were never changed. A new version also changes the
  SONAME and what `find_package(fidelis 0.1)` accepts.
- **Fix.** None has been tried.
- **Test.** The script of D14 in `tests/regression`, which is expected to fail.
