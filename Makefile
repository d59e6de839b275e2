# Entry points for building, testing and packaging. Every target installs the dependencies that it needs.
DEPENDENCY_DIRECTORY ?= $(CURDIR)/.deps
# SANITIZER is empty, "address,undefined" or "thread".
SANITIZER ?=
comma := ,
BUILD_DIRECTORY ?= build/$(if $(SANITIZER),$(subst $(comma),-,$(SANITIZER)),release)
# Only the release build is installed into build/install.
INSTALL_DIRECTORY := $(abspath $(if $(SANITIZER),$(BUILD_DIRECTORY),build)/install)
JOBS ?= $(shell nproc)
PREFIX ?= /usr/local

export PATH := $(DEPENDENCY_DIRECTORY)/env/bin:$(PATH)
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := true
# Abseil's headers poison hash table slots that its library, which is built without sanitizers, does not unpoison.
# A report exits with 66, as under ThreadSanitizer, because tests expect the default of 1 from a refused command.
# Fault tests preload libraries, which then precede the sanitizer's runtime.
export ASAN_OPTIONS ?= allow_user_poisoning=0:exitcode=66:verify_asan_link_order=0
export UBSAN_OPTIONS ?= print_stacktrace=1:exitcode=66
export TSAN_OPTIONS ?= suppressions=$(CURDIR)/tests/support/thread_sanitizer_suppressions.txt
export SIDEDB_SANITIZER := $(SANITIZER)
ifeq ($(SANITIZER),thread)
# ThreadSanitizer cannot see DuckDB hand a task to another thread, so each query stays on one.
export SIDEDB_TEST_SETTINGS := scan_worker.thread_count=1
# With one thread, DuckDB exceeds this test's memory limit.
PYTEST_ARGUMENTS ?= -k 'not test_query_spills_within_the_memory_limit'
# The simulator has one thread.
CTEST_ARGUMENTS ?= --exclude-regex 'Simulation|Seed'
endif
DISTRIBUTED_TESTS := tests/cluster/test_scan_sql.py tests/cluster/test_scan_shapes.py tests/cluster/test_scan_tpch.py \
  tests/sql/test_random_queries.py tests/sql/test_random_shapes.py -k "not primary"
OFFLOAD_TESTS := $(patsubst %,tests/sql/test_%.py,scripts schema values views view_definitions privileges \
  prepared_statements random_statements random_joins random_queries random_schema_changes) \
  -k "not scan and not random_calls and not beyond_a_limit and not nested_savepoints"
CPP_FILES = $(shell find $(wildcard src tests bench) -name '*.cc' -o -name '*.h')

# What sanitizer-test runs. Apart from the executable, these C++ tests need few libraries.
SHORT_ADDRESS_TESTS := runtime_test pgwire_test
SHORT_THREAD_TESTS := runtime_test
SHORT_CLUSTER_TESTS := tests/cluster/test_authentication.py tests/cluster/test_load_formats.py \
  tests/cluster/test_load_parquet.py tests/cluster/test_scan_sql.py tests/sql/test_concurrent_sessions.py \
  tests/sql/test_statement_views.py tests/cluster/test_scan_shapes.py \
  tests/cluster/test_scan_distribution.py::test_cancel_and_timeout_reach_every_fragment \
  tests/cluster/test_scan_distribution.py::test_outputs_spill_and_fragments_obey_the_memory_limit

.PHONY: dependencies lock configure compile build test unit-test cluster-test sanitizer-build sanitizer-test lint format demo \
  distributed-test offload-test model-test package install clean

build: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target sidedb
	cmake --install $(BUILD_DIRECTORY) --prefix $(INSTALL_DIRECTORY) >/dev/null

dependencies:
	@JOBS=$(JOBS) scripts/install_dependencies.sh $(DEPENDENCY_DIRECTORY)

# Run it after a change of environment.yml or tests/clients/package.json.
lock:
	scripts/install_dependencies.sh $(DEPENDENCY_DIRECTORY) env
	scripts/lock_dependencies.sh $(DEPENDENCY_DIRECTORY)

configure: dependencies
	@test -f $(BUILD_DIRECTORY)/build.ninja || cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING \
	  -DSIDEDB_DEPENDENCY_DIRECTORY=$(DEPENDENCY_DIRECTORY) -DSIDEDB_SANITIZER=$(SANITIZER)

# Compiles TARGETS (default: everything) without installing.
compile: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) $(if $(TARGETS),--target $(TARGETS))

test: unit-test cluster-test $(if $(SANITIZER),,distributed-test offload-test model-test)

model-test:
	DEPENDENCY_DIRECTORY=$(DEPENDENCY_DIRECTORY) tests/models/check_models.sh

# Runs the test executables in TARGETS (default: all).
unit-test: compile
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) --timeout 900 --output-on-failure --no-tests=error \
	  $(if $(TARGETS),--label-regex '^($(subst $() ,|,$(TARGETS)))$$') $(CTEST_ARGUMENTS)

cluster-test: build
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target object_store_test
	SIDEDB_BUILD_DIRECTORY=$(abspath $(BUILD_DIRECTORY)) \
	  SIDEDB_EXECUTABLE=$(INSTALL_DIRECTORY)/bin/sidedb pytest --numprocesses $$(( ($(JOBS) + 2) / 3 )) $(PYTEST_ARGUMENTS)

# The comparisons of scans with PostgreSQL again, with every query divided among the scan workers.
distributed-test: build
	SIDEDB_TEST_SETTINGS=force_distribution=1 $(MAKE) cluster-test PYTEST_ARGUMENTS='$(DISTRIBUTED_TESTS)'

# The primary's comparisons with PostgreSQL again, with every statement offloaded that workers and loaders accept.
offload-test: build
	SIDEDB_TEST_SETTINGS=force_offload=1 $(MAKE) cluster-test PYTEST_ARGUMENTS='$(OFFLOAD_TESTS)'

sanitizer-build:
	$(MAKE) compile SANITIZER=address,undefined TARGETS='sidedb $(SHORT_ADDRESS_TESTS)'
	$(MAKE) compile SANITIZER=thread TARGETS='$(SHORT_THREAD_TESTS)'

# A short selection of the tests, for CI. `make test SANITIZER=...` runs all of them.
sanitizer-test: sanitizer-build
	$(MAKE) unit-test SANITIZER=thread TARGETS='$(SHORT_THREAD_TESTS)'
	$(MAKE) test SANITIZER=address,undefined TARGETS='$(SHORT_ADDRESS_TESTS)' PYTEST_ARGUMENTS='$(SHORT_CLUSTER_TESTS)'

# FILES restricts clang-tidy to the groups of the given source files.
lint: configure
	@cmake --build $(BUILD_DIRECTORY) --target build.ninja >/dev/null
	@clang-format --dry-run --Werror $(CPP_FILES)
	@python scripts/check_conditional_await.py $(CPP_FILES)
	python scripts/check_include_graph.py src
	ruff check .
	ruff format --check .
	@python scripts/run_clang_tidy.py $(BUILD_DIRECTORY) $(DEPENDENCY_DIRECTORY) $(JOBS) \
	  $(or $(FILES),$(filter %.cc,$(CPP_FILES)))

format: dependencies
	clang-format -i $(CPP_FILES)
	ruff format .

demo: build
	scripts/run_demo.sh $(INSTALL_DIRECTORY)/bin/sidedb

package: build
	tar -czf build/sidedb-linux-$$(uname -m).tar.gz -C build --transform 's/^install/sidedb/' install

install: build
	mkdir -p $(PREFIX)
	cp -a build/install/. $(PREFIX)

clean:
	rm -rf build
