"""An agent whose programs have opened regions with very many ranges."""

from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import Agent
from tests.open_bugs.harness.tasks import Task

PROGRAM = """
client = pagepool.Client(timeout=20)
regions = [client.open_region(f"r{n}") for n in range(5)]
print("ready")
wait()
print(status_of(lambda: regions[0].fetch_add(0, 0, 1)))
"""


class LargeRegions(Local):
    def __init__(self, size: str, programs: int, threads: int):
        super().__init__()
        self.servers(3, "--overcommit")
        for n in range(5):
            self.run("region", "create", f"r{n}", "--size", size)
        self.agent = Agent(self, "--threads", threads).start()
        self.programs = [Task(PROGRAM).ready() for _ in range(programs)]

    def leases_lost(self) -> int:
        return [program.ask() for program in self.programs].count("lease_expired")
