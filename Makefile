# `make run` and `make test` need nothing but Debian 12 and make. See docs/internals/testing.md.

SHELL := bash
.SHELLFLAGS := -euo pipefail -c
MAKEFLAGS += --no-print-directory
# Each step uses all cores by itself.
.NOTPARALLEL:

JOBS ?= $(shell nproc)
FUZZ_SECONDS ?= 15
SEED ?= 1
# A cluster test runs about ten processes.
CLUSTER_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
# The standard workload needs about 32 cores. Smaller machines get a proportional share.
RUN_RATE ?= $(shell echo $$(( $(JOBS) >= 32 ? 1500000 : $(JOBS) * $(JOBS) * 1200 + 5000 )))

PYTHON := /usr/bin/python3
PRESETS := release asan tsan fuzz
SOURCE_DIRECTORIES := $(wildcard bench examples experiments include python scripts spec src tests tools)
find_sources = $(sort $(shell find $(SOURCE_DIRECTORIES) -name '$(1)'))
CXX_FILES = $(call find_sources,*.cpp) $(call find_sources,*.c) $(call find_sources,*.h)
PYTHON_FILES = $(call find_sources,*.py) spec/check
# The sanitizers of Clang 14 crash at start-up under the address randomization of recent kernels.
WITHOUT_ASLR = $(shell setarch -R true 2> /dev/null && echo setarch -R)

export PATH := $(PATH):$(CURDIR)/build/tools/usr/bin
export UBSAN_OPTIONS := print_stacktrace=1
export TSAN_OPTIONS := halt_on_error=1:atexit_sleep_ms=0

.PHONY: build run test lint tidy format test-release test-asan test-tsan fuzz model mutations clean \
        test-rdma test-rdma-smoke campaign install package update-layouts \
        build-packages test-packages $(PRESETS:%=configure-%) $(PRESETS:%=compile-%)

# It does not require ccache.
build: build-packages
	cmake --preset release
	cmake --build --preset release -j $(JOBS) --target slotlog slotlog_c matching_engine

# PREFIX=DIR installs somewhere other than /usr/local.
install: build
	cmake --install build/release $(if $(PREFIX),--prefix $(PREFIX))
	$(if $(PREFIX),,ldconfig)

package: build
	cpack --config build/release/CPackConfig.cmake -B build/package

run: build
	build/release/bin/slotlog bench --rate $(RUN_RATE) --duration 5

# The cluster tests mostly wait, so the work that needs only cycles runs beside them, at idle priority.
test: lint compile-release
	@chrt --idle 0 $(MAKE) -o test-packages -o configure-release \
	  tidy compile-asan compile-tsan compile-fuzz model > build/background.log 2>&1 & \
	status=0; $(MAKE) -o test-packages -o compile-release test-release test-rdma-smoke || status=$$?; \
	wait $$! || { status=$$?; cat build/background.log; }; exit $$status
	$(MAKE) -o test-packages test-asan test-tsan fuzz
	@echo "All checks passed."

lint: test-packages
	@clang-format --dry-run -Werror $(CXX_FILES)
	@$(PYTHON) -m flake8 $(PYTHON_FILES)
	@$(PYTHON) -m mypy --follow-imports=silent $(filter-out tests/%,$(PYTHON_FILES))
	shellcheck .ci/run $(call find_sources,*.sh)
	$(PYTHON) scripts/check_dependencies.py
	$(PYTHON) scripts/check_layouts.py -j $(JOBS)

update-layouts: test-packages
	$(PYTHON) scripts/check_layouts.py -j $(JOBS) --update

$(PRESETS:%=configure-%): configure-%: test-packages
	cmake -DCMAKE_CXX_COMPILER_LAUNCHER=ccache --preset $*

$(PRESETS:%=compile-%): compile-%: configure-%
	cmake --build --preset $* -j $(JOBS)

tidy: configure-release
	@printf '%s\n' $(call find_sources,*.cpp) \
	  | xargs -P $(JOBS) -n 1 clang-tidy -p build/release --quiet 2>&1 \
	  | sed '/ warnings\? generated\.$$/d'

format: test-packages
	@clang-format -i $(CXX_FILES)

test-release: CLUSTER_TESTS :=
# A sanitized cluster on two cores cannot sustain the default rate.
test-asan test-tsan: CLUSTER_TESTS := -m smoke --stream-rate 100
test-asan test-tsan: LAUNCHER = $(WITHOUT_ASLR)
test-release test-asan test-tsan: test-%: compile-%
	$(LAUNCHER) ctest --preset $* -j $(JOBS)
	$(LAUNCHER) $(PYTHON) -m pytest tests/cluster -n $(CLUSTER_JOBS) --bin-directory build/$*/bin $(CLUSTER_TESTS)

test-rdma-smoke: GUEST_TESTS := -m smoke
test-rdma test-rdma-smoke: compile-release
	$(PYTHON) -m pytest tests/guest $(GUEST_TESTS)

fuzz: compile-fuzz
	printf '%s\n' $(basename $(notdir $(wildcard tests/fuzz/*_fuzzer.cpp))) \
	  | xargs -P $(JOBS) -I {} $(WITHOUT_ASLR) scripts/run_fuzzer.sh build/fuzz/bin/{} $(FUZZ_SECONDS)

model: test-packages
	$(PYTHON) spec/check -j $(JOBS)

mutations: configure-release
	$(PYTHON) tests/simulation/check_mutations.py -j $(JOBS)
	$(PYTHON) tests/unit/ring/check_ring_mutations.py

campaign: configure-release
	cmake --build --preset release -j $(JOBS) \
	  --target slotlog slotlog-adversary slotlog-faulty-client recording_engine record_output \
	  load_engine record_answers record_load offset_clock matching_engine steal_cycles
	$(PYTHON) -m pytest tests/cluster/spare_campaign.py -n $(CLUSTER_JOBS) --stream-rate 1000
	$(PYTHON) -m pytest tests/cluster/fault_campaign.py tests/cluster/test_checker.py \
	  -n $(CLUSTER_JOBS) --stream-rate 1000 --campaign-seed $(SEED)
	$(PYTHON) -m pytest tests/cluster/market_campaign.py --campaign-seed $(SEED)
	TMPDIR=/dev/shm $(PYTHON) -m pytest tests/cluster/default_settings_campaign.py \
	  tests/cluster/load_campaign.py tests/cluster/saturation_campaign.py \
	  tests/cluster/repair_campaign.py tests/cluster/promise_campaign.py \
	  tests/cluster/rejoin_campaign.py \
	  tests/cluster/path_fault_campaign.py tests/cluster/overload_campaign.py \
	  -rP --load-rate $(RUN_RATE) --campaign-seed $(SEED)

build-packages test-packages: %-packages:
	@scripts/install_packages.sh $*

clean:
	rm -rf build
