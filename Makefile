# make            build build/pagepool, the libraries and the nbdkit plugin
# make all        build those, and the examples and tests too
# make test       build, and run the quick tests
# make check      all that CI runs: every test in three builds, the scenarios, the models and more
# make premerge   before a merge: lint what has changed since main, and run the tests that it touches
# make lint       check the format and lint of all C++, Python and shell; or SINCE=REVISION, of what has changed
# make sanitize   run the tests under ASan with UBSan, and under TSan
# Each first installs those Debian packages in packages/ that it needs. More targets are in tools/make/.

BUILD ?= build
JOBS ?= $(shell nproc)
# A test may run a whole pool, so it gets several cores.
TEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
CMAKE_FLAGS ?=
CLANG = -DCMAKE_C_COMPILER=clang-22 -DCMAKE_CXX_COMPILER=clang++-22
CTEST_FLAGS ?=
CTEST = ctest --test-dir $(BUILD) --output-on-failure $(or $(CTEST_FLAGS),--no-tests=error)
# The labels of the tests that start no pool and have no deadline, so that a busy machine cannot fail them.
UNTIMED = '^(assembler|checker|client_core|directory|protocol|server|sim)$$'
# With PERCENT, `make check`, `make faults` and `make mutants` run only that share of their lists, chosen by SEED.
SHARE = $(PERCENT:%=--percent %) $(SEED:%=--seed %)

.DEFAULT_GOAL := product
.PHONY: product all some packages configure check premerge test test-untimed test-timed lint format sanitize clean

packages:
	@tools/scripts/install-packages packages/*.txt

packages-%:
	@tools/scripts/install-packages packages/$*.txt

packages-build: packages-library

$(BUILD)/build.ninja: | packages-build
	cmake -S . -B $(BUILD) -G Ninja $(CMAKE_FLAGS)

configure: $(BUILD)/build.ninja

product: configure
	cmake --build $(BUILD) -j $(JOBS) --target pagepool pagepool_shared pagepool_python nbdkit-pagepool-plugin

all: configure
	cmake --build $(BUILD) -j $(JOBS)

some: configure
	cmake --build $(BUILD) -j $(JOBS) --target $(TARGETS)

check: packages
	@/usr/bin/python3 -m tests.ci --jobs $(JOBS) $(SHARE)

premerge: packages
	@/usr/bin/python3 -m tests.ci.premerge --jobs $(JOBS) $(SINCE:%=--since %) $(PREMERGE_FLAGS)

# How tests/ci reads the lists in these files.
print-%:
	@: $(info $($*))

# In turn, even under `make -j`.
test: test-untimed
	$(MAKE) test-timed

test-untimed: all packages-test
	$(CTEST) -j $(JOBS) -L $(UNTIMED)

test-timed: all $(addprefix packages-,test python demo ecoli faults interfaces package)
	$(CTEST) -j $(TEST_JOBS) -LE $(UNTIMED)

# Any target under a sanitizer, such as test-asan or faults-tsan.
%-asan: packages-sanitize
	$(MAKE) $* BUILD=$(BUILD)-asan CMAKE_FLAGS="$(CMAKE_FLAGS) $(CLANG) -DPAGEPOOL_SANITIZE=address,undefined"

%-tsan: packages-sanitize
	$(MAKE) $* BUILD=$(BUILD)-tsan CMAKE_FLAGS="$(CMAKE_FLAGS) $(CLANG) -DPAGEPOOL_SANITIZE=thread"

sanitize: test-asan test-tsan

lint: packages-build packages-lint
	cmake -S . -B $(BUILD)/lint -G Ninja $(CMAKE_FLAGS) $(CLANG) --log-level=WARNING
	tools/scripts/lint $(BUILD)/lint $(JOBS) $(SINCE)

format: packages-lint
	git ls-files -z '*.cpp' '*.hpp' '*.h' '*.c' | xargs -0 clang-format -i

clean:
	rm -rf $(BUILD) $(BUILD)-asan $(BUILD)-tsan

include $(wildcard tools/make/*.mk)
