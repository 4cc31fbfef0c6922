# D14: The packages and `--version` still say 0.1.0

- **Found by** a model that read the project's documents.
- **How it shows.** The changelog calls 0.1.0 the earlier, incompatible release.
- **Cause.** CMakeLists.txt and pyproject.toml were never changed. A new version also changes the
  SONAME and what `find_package(fidelis 0.1)` accepts.
- **Fix.** The version is 0.2.0. The SONAME changes with it, which is right because `ScanStats` lost a member. The CMake
  package now accepts a request for any earlier version of the same major number, so `find_package(fidelis 0.1)` keeps
  working.
- **Test.** The regression test below. `test_installed_api.py` builds the example, which asks for 0.1.

**Regression tests.**

- `tests/cluster/test_command_contracts.py::test_version_is_not_that_of_earlier_release`
