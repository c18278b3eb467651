"""Batches of operations on parts of a few pages, which go many to a write."""

import time

from tests.faults.harness.trial import Trial


def small_batches_through_a_drain_and_a_crash(trial: Trial) -> None:
    """Answers are lost before each, and new backups get patches for pages that they do not have yet."""
    pool = trial.start()
    batchers = [trial.load(machine, "--small-batch", 200, "--rate", 4000, "--reads", 0.2, "--hot-share", 0.9)
                for machine in ("h1", "h2")]
    trial.load("h3")
    for crash in (False, True):
        source = pool.fullest()
        trial.network.drop([source], [batchers[0].machine])
        time.sleep(0.3)
        if crash:
            pool[source].kill()
        else:
            pool.command("drain", source, "--wait")
        trial.network.heal()
        trial.settle()
    trial.finish()
