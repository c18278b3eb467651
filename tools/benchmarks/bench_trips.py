"""Times dependent look-ups and sealed reads, each beside the one round trip of a leased read."""

import argparse
from contextlib import ExitStack

from harness import agents, load, machine, processes, program
from harness.pool import Pool, filled_pool, unfilled_pool
from harness.program import Figures

KEYS = (1000, 2_000_000)
AGENT_RATE = machine.scaled(37_500)
GUESTS = 8


def medians(pool: Pool, name: str, *arguments: object) -> Figures:
    command = [processes.BUILD / name, pool.folder / "pool.toml", *arguments]
    output = processes.run(command, pool.cores.clients)
    return {key: float(value) for key, value in map(str.split, output.splitlines())}


def look_ups(settings: list[str]) -> Figures:
    figures: Figures = {}
    with unfilled_pool(1, settings, shards=1) as pool:
        for keys in KEYS:
            found = medians(pool, "time-look-ups", keys)
            found |= {f"{call}_vs_read": found[f"{call}_us"] / found["read_us"]
                      for call in ("look_up", "look_up_stored")}
            figures |= agents.prefixed(f"keys_{keys}", found)
    return figures


def sealed_reads(settings: list[str]) -> Figures:
    """With no read lease, reads take the path that they have between virtual machines."""
    with unfilled_pool(1, settings, shards=1) as leasing, \
            unfilled_pool(1, [*settings, "read_lease=0s"], shards=1) as other:
        found = medians(leasing, "time-sealed-reads", other.folder / "pool.toml")
    return found | {f"{way}_vs_leased": found[f"{way}_us"] / found["leased_us"]
                    for way in ("unleased", "sealed")}


def guests(settings: list[str]) -> Figures:
    """An agent of one thread: at one machine's usual rate, and then at its peak."""
    paces: dict[str, load.Options] = {"usual": {"rate": AGENT_RATE / GUESTS}, **agents.PACES}
    figures: Figures = {}
    with filled_pool(32_768, settings, shards=1) as pool, ExitStack() as stack:
        pids = agents.start_agents(stack, pool, ["one"], 1)
        for pace, options in paces.items():
            found = agents.busy_ranks(pool, "one", pids, GUESTS, options)
            figures |= {f"{pace}_per_s": found["per_s"], f"{pace}_p99_us": found["p99_us"],
                        f"{pace}_agent_cores": found["agent_us"] * found["per_s"] / 1e6}
    return figures


PARTS = {"look_ups": look_ups, "sealed": sealed_reads, "guests": guests}


def measure(arguments: argparse.Namespace) -> Figures:
    return program.gather(arguments.parts, lambda name: PARTS[name](arguments.set))


if __name__ == "__main__":
    chosen = program.parser(__doc__, PARTS, list(PARTS)).parse_args()
    load.WARM_UP_S = 1
    program.main("trips", lambda: measure(chosen), ())
