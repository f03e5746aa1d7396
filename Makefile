# A thin front for CMake. Each target first installs the Debian packages that it lacks.
BUILD ?= build
JOBS ?= $(shell nproc)
# Many tests start several processes or threads of their own.
TEST_JOBS ?= $(shell expr $(JOBS) / 5 + 2)
# The interpreter that `make package` builds the wheel for.
PYTHON ?= python3
export BUILD JOBS PYTHON

# These play many seeds, which takes minutes under a sanitizer. Their neighbours run the same code.
MANY_SEEDS = Sharing.FairGivesEqualShares|NeighbourOnBuffer|SmallCollectives.*Three|Training.Styles

OLDEST_TORCH = $(shell sed -n 's/^OLDEST = "\(.*\)"/\1/p' bindings/torch/taketurns_torch/compiler.py)
NEWEST_TORCH = $(shell sed -n 's/^NEWEST = "\(.*\)"/\1/p' bindings/torch/taketurns_torch/compiler.py)
TORCH_PYTHON ?= $(BUILD)/torch-$(NEWEST_TORCH)/bin/python

CONFIGURE = cmake -S . -G Ninja --log-level=WARNING
CTEST = ctest --output-on-failure --no-tests=error --progress -j $(TEST_JOBS)

.PHONY: build demo everything package test test-asan test-tsan test-fuzz test-packages lint clean
.PHONY: build-asan build-tsan test-independent test-open-bugs test-torch test-torch-newest test-torch-oldest
.NOTPARALLEL:

build:
	@tools/install-packages build
	@test -f $(BUILD)/build.ninja || $(CONFIGURE) -B $(BUILD) -DTAKETURNS_TESTS=OFF
	cmake --build $(BUILD) -j $(JOBS) --target taketurns_program taketurns_shared nccl_net_taketurns

demo: build
	$(BUILD)/taketurns demo

package: build
	@tools/install-packages package
	umask 022 && cpack --config $(BUILD)/CPackConfig.cmake
	packaging/build-wheel $(BUILD)

# The program, the libraries, the tests, the benchmarks and the examples.
everything:
	@tools/install-packages build test
	$(CONFIGURE) -B $(BUILD) -DTAKETURNS_TESTS=ON
	cmake --build $(BUILD) -j $(JOBS)

test: everything
	$(CTEST) --test-dir $(BUILD)

build-asan: SANITIZERS = address,undefined
build-tsan: SANITIZERS = thread
build-asan build-tsan: build-%:
	@tools/install-packages build test
	$(CONFIGURE) -B $(BUILD)-$* -DTAKETURNS_SANITIZE=$(SANITIZERS)
	cmake --build $(BUILD)-$* -j $(JOBS) --target sanitized_tests

test-asan test-tsan: test-%: build-%
	$(CTEST) --test-dir $(BUILD)-$* -L gtest- -E '$(MANY_SEEDS)'

test-packages: package
	@tools/install-packages test
	/usr/bin/python3 -B -m pytest -q -p no:cacheprovider tests/system/packages

test-fuzz:
	@tools/install-packages build test fuzz
	tests/fuzz/run

test-torch: test-torch-newest test-torch-oldest
test-torch-oldest: export TORCH_VERSION = $(OLDEST_TORCH)
test-torch-newest test-torch-oldest:
	@tools/install-packages build test package
	tests/system/torch/run

# Real processes under faults. Some of the checks need root or the PyTorch of test-torch-newest, and say so without it.
test-independent: everything
	/usr/bin/python3 -B tests/system/independent/check.py --program $(BUILD)/taketurns --steady --seconds 20 --jobs $(TEST_JOBS) \
	  $(addprefix --torch-python ,$(abspath $(wildcard $(TORCH_PYTHON))))

# The bugs in the README's known issues. Their scripts are expected to fail.
test-open-bugs:
	@test -x $(TORCH_PYTHON) || { echo "Run make test test-torch-newest first" >&2; exit 1; }
	TAKETURNS=$(abspath $(BUILD)/taketurns) TORCH_PYTHON=$(abspath $(TORCH_PYTHON)) tests/reproducers/run.py --open --cores 2

lint:
	@tools/install-packages build test lint
	$(CONFIGURE) -B $(BUILD) -DTAKETURNS_TESTS=ON
	tools/lint --all

clean:
	rm -rf $(BUILD) $(BUILD)-asan $(BUILD)-tsan $(BUILD)-fuzz $(BUILD)-packages
