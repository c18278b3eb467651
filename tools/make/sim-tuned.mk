# make tuned-simulator  build $(BUILD)/tuned/pagepool-sim, the quickest simulator for this machine
# make sim-tuned        as `make sim`, with that one. It repays its two builds after some 40,000 seeds

TUNED = $(BUILD)/tuned
TRAINING = $(BUILD)/tuned-training
TRAINING_SEEDS ?= 300
# Fused arithmetic rounds otherwise, which would change histories. The last flag names a static function alike in both builds.
TUNED_FLAGS = -O2 -DNDEBUG -gline-tables-only -march=native -ffp-contract=off -mllvm -static-func-full-module-prefix=false

# Usage: $(call build_simulator,FOLDER,FLAGS)
define build_simulator
cmake -S . -B $1 -G Ninja $(CMAKE_FLAGS) $(CLANG) --log-level=WARNING -DCMAKE_BUILD_TYPE=Tuned \
  -DCMAKE_CXX_FLAGS_TUNED="$(TUNED_FLAGS) $2" -DCMAKE_EXE_LINKER_FLAGS_TUNED="-fuse-ld=lld -Qunused-arguments -l:libtcmalloc_minimal.so.4"
cmake --build $1 -j $(JOBS) --target pagepool-sim
endef

.PHONY: training-simulator tuned-simulator sim-tuned

training-simulator: packages-build packages-tuned
	$(call build_simulator,$(TRAINING),-fprofile-generate)

$(TRAINING)/pagepool-sim: training-simulator ;

# Objects of two profiles cannot be linked together.
$(TRAINING)/profile: $(TRAINING)/pagepool-sim
	rm -rf $@.raw $(TUNED)
	LLVM_PROFILE_FILE=$@.raw/%m $< --seeds $(TRAINING_SEEDS) --jobs $(JOBS)
	llvm-profdata-22 merge --output $@ $@.raw

tuned-simulator: $(TRAINING)/profile
	$(call build_simulator,$(TUNED),-flto=thin -fprofile-use=$(abspath $<) -Wno-backend-plugin)

sim-tuned: tuned-simulator
	$(TUNED)/pagepool-sim --first $(FIRST) --seeds $(SEEDS) --jobs $(JOBS) --counts
