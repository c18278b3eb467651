# make sim        the simulator's quick set; or SEEDS=100000 FIRST=1 for more, or TRACE=n to watch one seed
# make mutants    plant each bug in tests/sim/mutants and require the simulator to catch it; or MUTANTS=NAME
#                 RECORD=1 keeps the seeds that caught them, which are tried first from then on
# make sim-scale  five times Tarnby's size, simulated; writes build/results/sim-scale.json
# make sim-links  copies behind simulated links, at Tarnby's size and on STORIES drawn networks; prints a table
# make sim-judging  a full pool of 64 servers under loads and faults, for TRIALS seeds
# make fuzz       each fuzz target for FUZZ_SECONDS, or until it has had FUZZ_RUNS inputs

SEEDS ?= 2000
FIRST ?= 1
STORIES ?= 12
TRIALS ?= 45
FUZZ_SECONDS ?= 30
FUZZ_LENGTH = -max_total_time=$(FUZZ_SECONDS) $(FUZZ_RUNS:%=-runs=%)
FUZZ_TARGETS := frames shard client directory guest memory files

.PHONY: simulator sim mutants sim-scale sim-links sim-judging fuzzers fuzz $(FUZZ_TARGETS:%=fuzz-%)

simulator: configure
	cmake --build $(BUILD) -j $(JOBS) --target pagepool-sim

sim: simulator
ifdef TRACE
	$(BUILD)/pagepool-sim --trace --first $(TRACE)
else
	$(BUILD)/pagepool-sim --first $(FIRST) --seeds $(SEEDS) --jobs $(JOBS) --counts \
	  $(if $(filter 1,$(FIRST)),--branches tests/sim/branches.txt)
endif

mutants: configure
	cmake --build $(BUILD) -j $(JOBS) --target pagepool-sim pagepool-sim-judging pagepool-sim-scale pagepool-sim-links \
	  pagepool-sim-overload server_test directory_test client_core_test agent_test
	/usr/bin/python3 -m tests.planting.mutants --build $(BUILD) --jobs $(JOBS) $(SHARE) $(MUTANTS) \
	  $(if $(RECORD),--record)

sim-scale: configure
	cmake --build $(BUILD) -j $(JOBS) --target pagepool-sim-scale
	mkdir -p $(BUILD)/results
	$(BUILD)/pagepool-sim-scale --out $(BUILD)/results/sim-scale.json

sim-links: configure
	cmake --build $(BUILD) -j $(JOBS) --target pagepool-sim-links
	$(BUILD)/pagepool-sim-links --tarnby 1 --seeds 6
	$(BUILD)/pagepool-sim-links --first $(FIRST) --seeds $(STORIES) --jobs $(JOBS)

sim-judging: configure
	cmake --build $(BUILD) -j $(JOBS) --target pagepool-sim-judging
	$(BUILD)/pagepool-sim-judging --first $(FIRST) --seeds $(TRIALS) --jobs $(JOBS)

fuzzers: packages-build packages-sanitize
	cmake -S . -B $(BUILD)/fuzzing -G Ninja $(CMAKE_FLAGS) $(CLANG) -DPAGEPOOL_SANITIZE=address,undefined,fuzzer-no-link
	cmake --build $(BUILD)/fuzzing -j $(JOBS) --target $(FUZZ_TARGETS:%=fuzz-%)

fuzz: $(FUZZ_TARGETS:%=fuzz-%)

# These have little to explore, so they get a tenth of the inputs.
fuzz-memory fuzz-files: FUZZ_LENGTH += $(FUZZ_RUNS:%=-runs=$$((%/10)))

$(FUZZ_TARGETS:%=fuzz-%): fuzz-%: fuzzers
	mkdir -p $(BUILD)/fuzzing/corpus/$*
	$(BUILD)/fuzzing/fuzz-$* $(FUZZ_LENGTH) $(SEED:%=-seed=%) -timeout=20 -max_len=1024 -len_control=0 -print_funcs=0 \
	  -artifact_prefix=$(BUILD)/fuzzing/$*- $(BUILD)/fuzzing/corpus/$* 2> $(BUILD)/fuzzing/$*.log \
	  || { tail -n 100 $(BUILD)/fuzzing/$*.log; false; }
	@grep -E 'DONE|^Done' $(BUILD)/fuzzing/$*.log
