# Most tests take about one core, and those with large clusters two. A sanitizer doubles that, and
# .ci/run runs both sanitizers at once (journal/ci.md).
TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 1) / 2 )))
SANITIZED_TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 4) / 5 )))
FUZZ_SECONDS ?= 20
# 0 draws a new seed for each run.
FUZZ_SEED ?= 0
# With relative paths, ccache shares objects between checkouts and with the build of the wheel.
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1
# The unit tests run beside pytest, on a quarter of the cores.
CTEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))
CTEST := ctest --output-on-failure --no-tests=error --parallel $(CTEST_JOBS)
PYTHON := build/venv/bin/python
PYTEST := $(PYTHON) -m pytest -q
# Runs targets side by side, and each to its end, so that one run reports all failures.
PARALLEL := --jobs --keep-going --no-print-directory

.PHONY: build docs python packages demo check test test-install lint fuzz bench check-promises
.PHONY: build-asan build-tsan test-asan test-tsan run-check-tests
.PHONY: $(foreach preset,release asan tsan,run-ctest-$(preset) run-pytest-$(preset))

build:
	scripts/install-packages build
	cmake --preset release
	cmake --build build/release

docs: build build/venv/test.stamp
	/usr/bin/python3 tools/command_reference.py build/release/bin/fidelis > docs/reference/commands.md
	/usr/bin/python3 tools/threshold_reference.py > docs/reference/thresholds.md

demo: build
	PYTHONPATH=tests /usr/bin/python3 tools/demo.py

python: build build/venv/test.stamp
	rm -rf build/wheel
	PATH="$(CURDIR)/build/venv/bin:$$PATH" \
	  python/build-wheel build/wheel --config-settings build-dir=build/python
	$(PYTHON) -m pip install --quiet --force-reinstall --no-deps build/wheel/*.whl

# dpkg gives an upgraded library the time at which Debian built it, so an existing build directory
# might not link it again.
packages:
	scripts/install-packages --upgrade build package
	rm -rf build/packaging build/packaging-python build/packages
	cmake --preset release -B build/packaging -DFIDELIS_BUILD_TESTS=OFF
	cmake --build build/packaging --target fidelis
	cpack --config build/packaging/CPackConfig.cmake -B build/packages
	rm -r build/packages/_CPack_Packages
	/usr/bin/python3 -m venv build/packaging/venv
	build/packaging/venv/bin/pip install --quiet --constraint requirements-test.txt \
	  auditwheel nanobind patchelf scikit_build_core
	PATH="$(CURDIR)/build/packaging/venv/bin:$$PATH" \
	  python/build-wheel build/packages --config-settings build-dir=build/packaging-python

check: build build/venv/test.stamp
	$(MAKE) $(PARALLEL) CTEST_JOBS=$$(nproc) run-ctest-release run-check-tests

run-check-tests:
	$(PYTEST) tests/docs tests/cluster/test_view.py

test: python
	$(MAKE) $(PARALLEL) run-ctest-release run-pytest-release

run-ctest-release run-ctest-asan run-ctest-tsan: run-ctest-%:
	$(CTEST) --test-dir build/$* $($*_ctest_options)

run-pytest-release:
	$(PYTEST) --numprocesses $(TEST_JOBS) --durations-path=build/durations/release.tsv tests

lint: build build/venv/test.stamp
	scripts/install-packages lint
	scripts/lint

# With the relative paths of `make python`, the build in pip's clone finds its objects in ccache.
test-install: python
	CCACHE_BASEDIR="$${TMPDIR:-/tmp}" SKBUILD_BUILD_DIR=build/python python/test-install

build-asan build-tsan: build-%:
	scripts/install-packages build lint
	cmake --preset $*
	cmake --build build/$*

# All cluster and fault tests would take too long for .ci/run. SANITIZED_TESTS selects others.
concurrency_tests := $(patsubst %,tests/cluster/test_%.py,access calls catalog_recovery erasure \
  faulty_peer grants ingest_parts maintenance relay scan) $(addprefix tests/fault/, \
  test_corruption.py::test_every_chunk_of_three_machines_is_damaged \
  test_machine_faults.py::test_killed_machines_with_several_nodes \
  test_machine_faults.py::test_paused_machines \
  'test_random_faults.py::test_random_faults[7-2]')
value_tests := $(patsubst %,tests/cluster/test_%.py,absent_cells allele_remap compressed_output count \
  formats ingest non_reference pgen shards stored_formats upgrade view withdrawal_privacy)
asan_tests := $(concurrency_tests) $(value_tests)
tsan_tests := $(concurrency_tests)
# These unit tests start no threads.
tsan_ctest_options := --exclude-regex '^(placement|tile_codec)_test'
test-asan test-tsan: test-%: build-% build/venv/test.stamp
	scripts/run-sanitized $* $(MAKE) $(PARALLEL) run-ctest-$* run-pytest-$*

run-pytest-asan run-pytest-tsan: run-pytest-%:
	$(PYTEST) --numprocesses $(SANITIZED_TEST_JOBS) --durations-path=build/durations/$*.tsv \
	  $(or $(SANITIZED_TESTS),$($*_tests))

# Needs root, and takes about 10 minutes. `ARGS=--help` lists the options.
check-promises: python
	rm -rf build/promise-record
	PYTHONPATH=tests $(PYTHON) -m promises build/promise-record $(ARGS)

fuzz:
	scripts/install-packages build lint
	cmake --preset fuzz
	cmake --build build/fuzz --target fuzzers
	scripts/fuzz -max_total_time=$(FUZZ_SECONDS) -seed=$(FUZZ_SEED)

# Runs bench/$(NAME).py, as in `make bench NAME=runner ARGS=--help`.
bench: python build/venv/bench.stamp
	PATH="$(CURDIR)/build/venv/bin:$$PATH" PYTHONPATH=tests $(PYTHON) bench/$(NAME).py $(ARGS)

build/venv/bench.stamp: build/venv/test.stamp
build/venv/%.stamp: requirements-%.txt
	scripts/install-packages $*
	/usr/bin/python3 -m venv build/venv
	$(PYTHON) -m pip install --quiet --requirement $<
	touch $@
