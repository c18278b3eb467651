"""The slice's kill among four survivors, without the drain before it."""
import runpy, sys
from harness import tarnby
tarnby.ACCESSES_PER_S = int(234_000 * 1.2)
tarnby.SERVERS_LOST = 1
sys.argv = [sys.argv[0], *"--servers 5 --guests 2 --shard-pages 300000 --parts kill".split()]
runpy.run_path(__file__.replace("trial_kill", "bench_tarnby"), run_name="__main__")
