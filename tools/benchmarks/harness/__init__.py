"""What the benchmarks share: cores, processes, the three stores, loads and results."""
