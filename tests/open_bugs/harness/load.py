"""A checked load on region `b`, and its figures."""

import json
import signal
import subprocess

from tests.open_bugs.harness.checks import require
from tests.open_bugs.harness.pool import BINARY


class Load:
    def __init__(self, *options: object):
        words = [BINARY, *"bench --json --region b --filled --duration 0".split(), *options]
        self.process = subprocess.Popen(
            list(map(str, words)), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        require(any("running on" in line for line in self.process.stderr or ()), "the load did not start")

    def end(self) -> dict[str, float]:
        self.process.send_signal(signal.SIGINT)
        result = json.loads(self.process.communicate()[0])
        require(result["wrong"] == 0, "WRONG DATA under load")
        kinds = [result["reads"], result["writes"]]
        return {
            "failed": result["failed"],
            "served": sum(kind["count"] for kind in kinds),
            "p99_ms": max(kind["p99_us"] for kind in kinds) / 1000,
            "longest_ms": max(kind["max_us"] for kind in kinds) / 1000,
        }
