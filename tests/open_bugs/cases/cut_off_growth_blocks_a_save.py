"""A region grows while its saver's agent has no link to the directory, which then ends.

--control keeps the link.
"""

import os
import signal
import subprocess
import sys

from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import Agent

JOB = """
import sys, pagepool
saver = pagepool.Client(timeout=5, directory_timeout=2)
saver.open_region("r").write(0, bytes(4096))
saver.list_regions()
print(flush=True)
input()
try:
    saver.renew()
    saver.checkpoint("r", sys.argv[1], timeout=5)
    print("ok")
except pagepool.Unavailable:
    print("unavailable")
"""

p = Local()
p.servers(3)
p.run("region", "create", "r", "--size", "64KiB")
agent = Agent(p).start()
words = [sys.executable, "-c", JOB, p.folder / "saved"]
job = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
job.stdout.readline()
os.environ["PAGEPOOL_AGENT"] = "none"  # For the command below.
if not CONTROL:
    agent.process.send_signal(signal.SIGSTOP)
    p.kill("d0")
    p.start_again("d0")
    need("leader", lambda: p.log("d0").count("leading from") > 1)
need("growth", lambda: p.attempt("region", "grow", "r", "--size", "8MiB").returncode == 0)
p.kill("d0")
agent.process.send_signal(signal.SIGCONT)
status = job.communicate(b"\n", timeout=30)[0].decode().strip()
verdict(status == "unavailable", f"the save gave {status}")
