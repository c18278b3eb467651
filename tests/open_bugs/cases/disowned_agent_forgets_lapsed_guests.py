"""After etcd is wiped, an agent that stalls for 6 s gives up a guest that computes before it renews.

With --control the agent is away for 1 s. With --soon the guest renews at once.
"""
import os
import shutil
import signal
import subprocess
import sys
import time

from tests.open_bugs.harness.checks import CONTROL, require, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import Agent

JOB = """
import sys, tempfile, pagepool
client = pagepool.Client(timeout=5)
region = client.create_region(sys.argv[1], 64)
region.write(0, b"o" * 4096)
print("ok", flush=True)
for _ in sys.stdin:
    try:
        try: region.read(0, bytearray(4096))
        except pagepool.LeaseExpired: client.renew()
        client.checkpoint(sys.argv[1], tempfile.mkdtemp())
        print("ok", flush=True)
    except pagepool.Error as error: print(error.status, flush=True)
"""


def job(name, **more):
    process = subprocess.Popen(
        [sys.executable, "-c", JOB, name], stdin=-1, stdout=-1, text=True, env={**os.environ, **more}
    )
    require(process.stdout.readline() == "ok\n", "no job")
    return process


def save(process):
    print(file=process.stdin, flush=True)
    return process.stdout.readline().strip()


p = Local()
p.servers(2)
agent = Agent(p, "--threads", 2).start()
guest, direct = job("g"), job("d", PAGEPOOL_AGENT="none")
p.kill("d0")
p.kill("etcd0", how=signal.SIGTERM)
shutil.rmtree(p.folder / "etcd")
subprocess.run(
    "nft 'add table inet c; add chain inet c o { type filter hook output priority 0; };"
    " add rule inet c o meta skgid { 7000, 7001 } tcp dport 6100 reject with tcp reset'",
    shell=True,
    check=True,
)
p.start(
    "etcd0", "etcd", "--name", "d0"
)  # The old servers are kept away until the new pool has its own, or they would halt it.
p.start("d0", "directory", "--name", "d0")
p.server(2), p.server(3)
p.need_up(2)
subprocess.run("nft delete table inet c", shell=True, check=True)
time.sleep(4)
require([save(guest), save(direct)] == ["ok", "ok"], "the old servers do not serve")
away = 1 if CONTROL else 4 if "--short" in sys.argv else 6
direct.send_signal(signal.SIGSTOP)
if "--restart" in sys.argv:
    agent.stop(signal.SIGTERM), time.sleep(away), p.start("agent", "agent", "--threads", 2)
else:
    agent.process.send_signal(signal.SIGSTOP), time.sleep(away), agent.process.send_signal(signal.SIGCONT)
direct.send_signal(signal.SIGCONT)
time.sleep(1 if "--soon" in sys.argv else 8)
ends = [save(guest), save(direct)]
verdict(ends[0] != "ok", f"the guest's save gives {ends[0]}, and the direct client's {ends[1]}")
