# make bench-checkpoint: see docs/reference/checkpoints.md. It takes BENCH_FLAGS, as the targets in bench.mk do.

.PHONY: bench-checkpoint

bench-checkpoint: configure
	cmake --build $(BUILD) -j $(JOBS) --target pagepool time_native time_checkpoint pagepool_python
	$(BENCH) tools/benchmarks/bench_checkpoint.py $(BENCH_FLAGS)
