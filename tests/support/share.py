"""Lets a small machine run a part of a long list of checks, and another part for each seed."""

import argparse
import math
import random
from typing import TypeVar

T = TypeVar("T")


def declare(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--percent", type=int, choices=range(1, 101), default=100, metavar="1..100",
                        help="run only this share, chosen by the seed")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32), help="of all random choices")


def take(checks: list[T], arguments: argparse.Namespace) -> list[T]:
    """At least one, in their order."""
    count = math.ceil(len(checks) * arguments.percent / 100)
    if count < len(checks):
        print(f"Running {count} of {len(checks)}, chosen by seed {arguments.seed}.", flush=True)
    places = random.Random(arguments.seed).sample(range(len(checks)), count)
    return [checks[place] for place in sorted(places)]
