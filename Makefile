# A thin front for CMake. Each target first installs the Debian packages that it lacks.
BUILD ?= build
JOBS ?= $(shell nproc)
# CLOCK=virtual or CLOCK=real picks the tests of that kind. One in real time has several processes or threads of its own.
TEST_JOBS ?= $(if $(filter virtual,$(CLOCK)),$(JOBS),$(shell expr $(JOBS) / 2 + 1))
# The interpreter that `make package` builds the wheel for.
PYTHON ?= python3
# The portable wheel's compiler is kept here.
WHEEL_TOOLCHAIN ?= $(abspath $(BUILD))/wheel-toolchain
export BUILD JOBS PYTHON WHEEL_TOOLCHAIN

OLDEST_TORCH = $(shell sed -n 's/^OLDEST = "\(.*\)"/\1/p' bindings/torch/taketurns_torch/compiler.py)
NEWEST_TORCH = $(shell sed -n 's/^NEWEST = "\(.*\)"/\1/p' bindings/torch/taketurns_torch/compiler.py)
# The first PyTorch with `_reconfigure`.
NEXT_TORCH = 2.14
TORCH_PYTHON ?= $(BUILD)/torch-$(NEWEST_TORCH)/bin/python

CONFIGURE = cmake -S . -G Ninja --log-level=WARNING
CONFIGURE_TESTS = $(CONFIGURE) -DTAKETURNS_TESTS=ON
# LONG=1 adds the independent checks and the steady reproducers.
CTEST = TORCH_PYTHON=$(abspath $(wildcard $(TORCH_PYTHON))) \
  ctest --output-on-failure --no-tests=error --progress -j $(TEST_JOBS) $(CLOCK_$(CLOCK)) $(if $(LONG),-C long) \
  $(JUNIT_REPORT:%=--output-junit %)
# JUNIT_REPORT is an absolute path.
PYTEST_REPORT = $(JUNIT_REPORT:%=--junitxml=%)
CLOCK_virtual = -L virtual-time
CLOCK_real = -LE virtual-time

.PHONY: build demo everything package wheel test test-asan test-tsan test-fuzz test-packages lint clean
.PHONY: build-asan build-tsan test-independent test-reproducers test-steady-reproducers installed-wheel
.PHONY: torch-environments test-torch test-torch-newest test-torch-oldest test-torch-next
.NOTPARALLEL:

build:
	@tools/install-packages build
	@test -f $(BUILD)/build.ninja || $(CONFIGURE) -B $(BUILD) -DTAKETURNS_TESTS=OFF
	cmake --build $(BUILD) -j $(JOBS) --target taketurns_program taketurns_shared nccl_net_taketurns nccl_net_taketurns-classes

demo: build
	$(BUILD)/taketurns demo

package: build wheel
	umask 022 && cpack --config $(BUILD)/CPackConfig.cmake

wheel:
	@tools/install-packages build package
	packaging/build-wheel $(BUILD)

# The program, the libraries, the tests, the benchmarks and the examples.
everything:
	@tools/install-packages build test
	$(CONFIGURE_TESTS) -B $(BUILD)
	cmake --build $(BUILD) -j $(JOBS)

test: everything
	$(CTEST) --test-dir $(BUILD)

build-asan: SANITIZERS = address,undefined
build-tsan: SANITIZERS = thread
build-asan build-tsan: build-%:
	@tools/install-packages build test
	$(CONFIGURE_TESTS) -B $(BUILD)-$* -DTAKETURNS_SANITIZE=$(SANITIZERS)
	cmake --build $(BUILD)-$* -j $(JOBS) --target sanitized_tests

test-asan test-tsan: test-%: build-%
	$(CTEST) --test-dir $(BUILD)-$*

test-packages: package
	@tools/install-packages test
	/usr/bin/python3 -B -m pytest -q -p no:cacheprovider $(PYTEST_REPORT) tests/system/packages

test-fuzz:
	@tools/install-packages build test fuzz
	tests/fuzz/run

torch-environments:
	tests/system/torch/environment
	TORCH_VERSION=$(OLDEST_TORCH) tests/system/torch/environment
	TORCH_VERSION=$(NEXT_TORCH) tests/system/torch/environment

test-torch: test-torch-newest test-torch-oldest test-torch-next
test-torch-oldest: export TORCH_VERSION = $(OLDEST_TORCH)
test-torch-next: export TORCH_VERSION = $(NEXT_TORCH)
test-torch-next: TORCH_TESTS = test_elastic*.py
test-torch-newest test-torch-oldest test-torch-next:
	@tools/install-packages build test package
	tests/system/torch/install
	tests/system/torch/run $(PYTEST_REPORT) tests/system/torch/$(TORCH_TESTS)

# Real processes under faults. Some of the checks need root or the PyTorch of test-torch-newest, and say so without it.
test-independent: everything
	$(CTEST) --test-dir $(BUILD) -C long -R '^independent[.]'

# The reproducers about upgrades start from these releases.
COMMIT_OF_0.1 = 20deb52
COMMIT_OF_0.2 = 1d80f44
COMMIT_OF_0.3 = 4e64cbff
COMMIT_OF_0.4 = 9a5212b5
COMMIT_OF_0.5 = 0210fb3d
COMMIT_OF_0.6 = fed8bf37
RELEASES = 0.1 0.2 0.3 0.4 0.5 0.6
program_of = $(abspath $(BUILD)-$(1)/build/taketurns)
$(call program_of,%):
	mkdir -p $(BUILD)-$* && git archive $(COMMIT_OF_$*) | tar -x -C $(BUILD)-$*
	$(BUILD)-$*/tools/install-packages build
	cd $(BUILD)-$* && $(CONFIGURE) -B build -DTAKETURNS_TESTS=OFF -DTAKETURNS_PYTHON=ON
	cmake --build $(@D) -j $(JOBS)

REPRODUCE = TAKETURNS=$(abspath $(BUILD)/taketurns) TORCH_PYTHON=$(abspath $(TORCH_PYTHON)) tests/reproducers/run.py

installed-wheel:
	@tools/install-packages package
	tests/system/torch/install

# Every fault that was ever found, on real processes. REPRODUCERS holds arguments for the runner, such as --only=open.
test-reproducers: everything installed-wheel $(foreach each,$(RELEASES),$(call program_of,$(each)))
	$(foreach each,$(RELEASES),RELEASE_$(subst .,_,$(each))=$(call program_of,$(each))) \
	  OLD_TAKETURNS=$(call program_of,0.2) $(REPRODUCE) $(REPRODUCERS)

test-steady-reproducers: everything installed-wheel
	$(CTEST) --test-dir $(BUILD) -C long -R '^reproducers[.]'

lint:
	@tools/install-packages build test lint
	tools/lint --all

print-%:
	@echo $($*)

clean:
	rm -rf $(BUILD) $(BUILD)-asan $(BUILD)-tsan $(BUILD)-fuzz $(BUILD)-packages $(RELEASES:%=$(BUILD)-%) build-ci
