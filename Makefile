# make            build build/pagepool and the libraries
# make test       build and run every test
# make lint       check the format and lint of all C++, Python and shell
# make sanitize   run the tests under ASan with UBSan, and under TSan
# Each first installs the Debian packages in packages/ that are missing. More targets are in tools/make/.

BUILD ?= build
JOBS ?= $(shell nproc)
# A test may run a whole pool, so it gets several cores.
TEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
CMAKE_FLAGS ?=
CTEST_FLAGS ?=
# With PERCENT, `make faults` and `make mutants` run only that share of their lists, chosen by SEED.
SHARE = $(PERCENT:%=--percent %) $(SEED:%=--seed %)

.DEFAULT_GOAL := all
.PHONY: all packages configure test lint format sanitize test-asan test-tsan clean

packages:
	@tools/scripts/install-packages packages/*.txt

$(BUILD)/build.ninja: | packages
	cmake -S . -B $(BUILD) -G Ninja $(CMAKE_FLAGS)

configure: $(BUILD)/build.ninja

all: configure
	cmake --build $(BUILD) -j $(JOBS)

test: all
	ctest --test-dir $(BUILD) -j $(TEST_JOBS) --output-on-failure --no-tests=error $(CTEST_FLAGS)

test-asan:
	$(MAKE) test BUILD=$(BUILD)-asan CMAKE_FLAGS="$(CMAKE_FLAGS) -DPAGEPOOL_SANITIZE=address,undefined"

test-tsan:
	TSAN_OPTIONS=suppressions=$(CURDIR)/tests/support/tsan-suppressions.txt \
	  $(MAKE) test BUILD=$(BUILD)-tsan CMAKE_FLAGS="$(CMAKE_FLAGS) -DPAGEPOOL_SANITIZE=thread"

sanitize: test-asan test-tsan

lint: configure
	tools/scripts/lint $(BUILD) $(JOBS)

format: packages
	git ls-files -z '*.cpp' '*.hpp' '*.h' '*.c' | xargs -0 clang-format -i

clean:
	rm -rf $(BUILD) $(BUILD)-asan $(BUILD)-tsan

include $(wildcard tools/make/*.mk)
