# A cluster test runs about 20 processes, so several cores go to each pytest worker.
TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))
FUZZ_SECONDS ?= 20
PYTHON := build/venv/bin/python
PYTEST := $(PYTHON) -m pytest --numprocesses $(TEST_JOBS) --dist worksteal --timeout 1500 -q

.PHONY: build python demo test lint test-asan test-tsan fuzz bench

build:
	scripts/install-packages build
	cmake --preset release
	cmake --build build/release

demo: build
	PYTHONPATH=tests /usr/bin/python3 bench/demo.py

python: build build/venv/test.stamp
	rm -rf build/wheel
	$(PYTHON) -m pip wheel --quiet --no-deps --no-build-isolation \
	  --config-settings build-dir=build/python --wheel-dir build/wheel .
	$(PYTHON) -m pip install --quiet --force-reinstall --no-deps build/wheel/*.whl

test: python
	ctest --test-dir build/release --output-on-failure --parallel $$(nproc)
	$(PYTEST)

lint: build build/venv/test.stamp
	scripts/install-packages lint
	scripts/lint

# The sanitizers run the tests of real processes too. Those of Python's module and of the package
# exercise no sanitized code.
asan_tests := tests/cluster
tsan_tests := tests/cluster
test-asan test-tsan: test-%: build build/venv/test.stamp
	scripts/install-packages lint
	cmake --preset $*
	cmake --build build/$*
	ctest --test-dir build/$* --output-on-failure --parallel $$(nproc)
	FIDELIS_BIN_DIRECTORY=build/$*/bin $(PYTEST) $($*_tests)

fuzz:
	scripts/install-packages build lint
	cmake --preset fuzz
	cmake --build build/fuzz --target fuzzers
	scripts/fuzz $(FUZZ_SECONDS)

# Runs bench/$(NAME).py, as in `make bench NAME=tail_latency ARGS=--machines=48`.
bench: python build/venv/bench.stamp
	PATH="$(CURDIR)/build/venv/bin:$$PATH" PYTHONPATH=tests $(PYTHON) bench/$(NAME).py $(ARGS)

build/venv/bench.stamp: build/venv/test.stamp
build/venv/%.stamp: requirements-%.txt
	scripts/install-packages $*
	/usr/bin/python3 -m venv build/venv
	$(PYTHON) -m pip install --quiet --requirement $<
	touch $@
