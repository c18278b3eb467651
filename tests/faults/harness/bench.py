"""`pagepool bench` as a load, for scenarios that count what is served. It checks every read itself."""

import json
import os
import time

from tests.faults.harness.pool import Json, Pool
from tests.faults.harness.waiting import log, require, wait_for

SCRATCH = "scratch"


def fill_scratch(pool: Pool, pages: int) -> None:
    pool.command("bench", "--region", SCRATCH, "--size", f"{pages * 4}KiB", "--fill-only", "--timeout", "20s")


class Bench:
    """Runs on each of `machines` until it is stopped. None begins until all have checked the region.
    Then the first begins `head_start` seconds before the others."""

    def __init__(self, pool: Pool, machines: list[str], *options: object, head_start: float = 0) -> None:
        names = {machine: f"bench-{machine}-{len(pool.processes)}" for machine in machines}
        self.reports = [pool.site.folder / f"{name}.json" for name in names.values()]
        gates = [report.with_suffix(".gate") for report in self.reports]
        for gate in gates:
            os.mkfifo(gate)
        self.processes = [
            pool.launch(name, machine, "sh", "-c", 'exec "$@" <>"$0"', gate, pool.site.program, "bench",
                        "--region", SCRATCH, "--filled", "--gate", "--duration", 0, "--seed",
                        len(pool.processes), "--output", report, *options)
            for (machine, name), report, gate in zip(names.items(), self.reports, gates)]
        for line, delay in (("connected", 0), ("opened the region", head_start)):
            self._await_all(line)
            gates[0].write_text("\n")
            time.sleep(delay)
            for gate in gates[1:]:
                gate.write_text("\n")
        self._await_all("running on")

    def _await_all(self, line: str) -> None:
        wait_for(f"each load to say {line!r}",
                 lambda: all(line in process.log_path.read_text() for process in self.processes))

    def stop(self) -> list[Json]:
        """The report of each machine."""
        for process in self.processes:
            process.meant_to_run = False
            process.child.terminate()
        for process in self.processes:
            process.finish(terminate=False)
        reports = [json.loads(path.read_text()) for path in self.reports]
        for report in reports:
            log(str({key: report[key] for key in ("accesses_per_s", "statuses", "reads", "writes")}))
        require(not any(report["wrong"] for report in reports), "a read gave a wrong answer")
        return reports
