"""1,024 proxied clients each drop a region by name, in a pool of 6,000. With --control they open it."""

from concurrent.futures import ThreadPoolExecutor

from tests.open_bugs.harness.checks import CONTROL, sh, verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import Agent
from tests.open_bugs.harness.tasks import Task

NAME = "assembly/population-study-north/sample-{:06}/kmers-31-of-the-forward-and-the-reverse-reads-of-it"
TASKS = """
from concurrent.futures import ThreadPoolExecutor
clients = [pagepool.Client() for _ in range(64)]
print("ready")
wait()
with ThreadPoolExecutor(64) as threads:
    threads.map(lambda client: status_of(lambda: getattr(client, sys.argv[1])("scratch")), clients)
"""


def make(first: int) -> None:
    with p.client() as client:
        for number in range(first, 6000, 16):
            client.create_region(NAME.format(number), 1)


def drops() -> int:
    return p.directories_logs().count("stopped reading")


sh("mount -t tmpfs scratch $TMPDIR")  # For quick commits.
p = Local(3)
p.servers(3)
with ThreadPoolExecutor(16) as threads:
    list(threads.map(make, range(16)))
Agent(p).start()
tasks = [Task(TASKS, "open_region" if CONTROL else "drop_region").ready() for _ in range(16)]
before = p.terms()
for task in tasks:
    task.tell()
shows = within(8, lambda: p.terms() > before or drops())
verdict(shows, f"{p.terms() - before} new leaders, and {drops()} drops of the agent's link")
