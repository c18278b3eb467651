# make bench-tarnby, bench-drain, bench-reads, bench-failover, bench-soak, bench-peers, bench-scale, bench-small,
# bench-leader, bench-gap, bench-restart, bench-copy, bench-alike, bench-counts, bench-throttled,
# bench-ports: see docs/internals/benchmarks.md.
# BENCH_FLAGS goes to the script, as in: make bench-drain BENCH_FLAGS='--parts uniform hotspot'

BENCH_FLAGS ?=
VALKEY ?= $(BUILD)/valkey
BENCH = BUILD=$(BUILD) VALKEY=$(VALKEY) PYTHONDONTWRITEBYTECODE=1 /usr/bin/python3

.PHONY: bench-program bench-tarnby bench-drain bench-reads bench-failover bench-soak bench-peers bench-scale bench-small bench-restart

bench-program: configure packages-faults
	cmake --build $(BUILD) -j $(JOBS) --target pagepool start-ranks one_clock

.PHONY: bench-gap bench-alike bench-throttled bench-ports
bench-drain bench-reads bench-failover bench-gap bench-soak bench-scale bench-restart bench-alike bench-throttled bench-ports: bench-%: bench-program
	$(BENCH) tools/benchmarks/bench_$*.py $(BENCH_FLAGS)

bench-tarnby: bench-program
	cmake --build $(BUILD) -j $(JOBS) --target peers
	$(BENCH) tools/benchmarks/bench_tarnby.py $(BENCH_FLAGS)

$(VALKEY)/bin/valkey-server:
	micromamba create -y -q -p $(abspath $(VALKEY)) -c conda-forge 'valkey-server=9'

bench-peers: bench-program $(VALKEY)/bin/valkey-server
	tools/scripts/install-packages tools/benchmarks/packages.txt
	cmake --build $(BUILD) -j $(JOBS) --target peers
	$(BENCH) tools/benchmarks/bench_peers.py $(BENCH_FLAGS)

bench-small: bench-program packages-interfaces $(VALKEY)/bin/valkey-server
	cmake --build $(BUILD) -j $(JOBS) --target small-load pagepool_python
	$(BENCH) tools/benchmarks/bench_small.py $(BENCH_FLAGS)

.PHONY: bench-table
bench-table: bench-program packages-ecoli packages-interfaces $(VALKEY)/bin/valkey-server
	cmake --build $(BUILD) -j $(JOBS) --target table-load count_kmers
	$(BENCH) tools/benchmarks/bench_table.py $(BENCH_FLAGS)

.PHONY: bench-crowd
bench-crowd: configure
	cmake --build $(BUILD) -j $(JOBS) --target leader-crowd
	$(BUILD)/leader-crowd $(BENCH_FLAGS)

.PHONY: bench-leader
bench-leader: bench-program
	cmake --build $(BUILD) -j $(JOBS) --target idle-servers
	$(BENCH) tools/benchmarks/bench_leader.py $(BENCH_FLAGS)

.PHONY: bench-shards
bench-shards: bench-program
	cmake --build $(BUILD) -j $(JOBS) --target small-load peers
	$(BENCH) tools/benchmarks/bench_shards.py $(BENCH_FLAGS)

.PHONY: bench-copy
bench-copy: bench-program
	cmake --build $(BUILD) -j $(JOBS) --target bare-copy
	$(BENCH) tools/benchmarks/bench_copy.py $(BENCH_FLAGS)

.PHONY: bench-counts
bench-counts: bench-program
	cmake --build $(BUILD) -j $(JOBS) --target stand-ins
	$(BENCH) tools/benchmarks/bench_counts.py $(BENCH_FLAGS)

.PHONY: bench-trips
bench-trips: bench-program
	cmake --build $(BUILD) -j $(JOBS) --target time-look-ups time-sealed-reads
	$(BENCH) tools/benchmarks/bench_trips.py $(BENCH_FLAGS)
