"""Times 64-byte reads of a region before and after its seal, from a client's own cache and an agent's."""

import argparse
import os

from harness import machine, processes, program
from harness.pool import Pool, unfilled_pool
from harness.program import Figures

PAGES = 32_768


def time_reads(pool: Pool, label: str, pages: int, reads: int) -> Figures:
    command = [processes.BUILD / "time_cache", pages, reads, machine.scaled(8)]
    lines = (line.split() for line in processes.run(command, pool.cores.hosts).splitlines())
    figures = {f"{label}_{name}": float(value) for name, value in lines}
    program.show(label, figures)
    return figures


def measure(arguments: argparse.Namespace) -> Figures:
    pages = program.pages(arguments, PAGES)
    with unfilled_pool(1, arguments.set) as pool:
        os.environ["PAGEPOOL_CONFIG"] = str(pool.folder / "pool.toml")
        figures = time_reads(pool, "own", pages, arguments.reads)
        with processes.running(pool.command("agent"), pool.cores.hosts):
            processes.wait_until(lambda: pool.call("hosts")["hosts"], "the agent")
            return figures | time_reads(pool, "agent", pages, arguments.reads)


if __name__ == "__main__":
    parser = program.parser(__doc__)
    parser.add_argument("--reads", type=int, default=5_000_000)
    chosen = parser.parse_args()
    program.main("cache", lambda: measure(chosen), ("own_cached_ns", "agent_cached_ns"))
