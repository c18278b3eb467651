"""A client's process is put back to a snapshot, renews its lease, and writes. The first answer is late.

The snapshot is its private memory, taken and put back while it waits at one place.
With --control it writes nothing between the snapshot and the crash.
"""

import os
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

from tests.open_bugs.harness.checks import CONTROL, require, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import compile_client

JOB = r"""
#include <pagepool/pagepool.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static pagepool_client* client;
static pagepool_region region;
static char page[4096], letter;
int main(void) {
  if (pagepool_connect(&(pagepool_options){0}, &client)) return 2;
  if (pagepool_create_region(client, "r", 1, &region)) return 2;
  while (read(0, &letter, 1) == 1) {
    memset(page, letter, sizeof page);
    pagepool_request request = pagepool_write_request(&region, 0, page);
    if (letter == '?') request = pagepool_read_request(&region, 0, page);
    for (int tries = 0; pagepool_run(client, &request) != PAGEPOOL_OK && tries < 30; ++tries) {
      if (request.status == PAGEPOOL_LEASE_EXPIRED) pagepool_renew(client);
    }
    puts(pagepool_status_name(request.status));
    fflush(stdout);
  }
}
"""


def write(letter):
    job.stdin.write(letter.encode())
    return job.stdout.readline().decode().strip()


def stop():
    """Gives the place at which each thread waits, since registers are not in the snapshot."""
    time.sleep(0.03)
    job.send_signal(signal.SIGSTOP)
    os.waitpid(job.pid, os.WUNTRACED)
    return [file.read_text().split()[-2:] for file in sorted(process.glob("task/*/syscall"))]


p = Local()
p.servers(3)
compile_client(JOB, p.folder / "job", "c")
job = subprocess.Popen([p.folder / "job"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
process = Path(f"/proc/{job.pid}")
require(write("a") == "ok", "the first write failed")
places, memory, image = stop(), os.open(process / "mem", os.O_RDWR), {}
for first, end in re.findall(r"(\w+)-(\w+) rw-p ", (process / "maps").read_text()):
    image[int(first, 16)] = os.pread(memory, int(end, 16) - int(first, 16), int(first, 16))
job.send_signal(signal.SIGCONT)
if not CONTROL:
    write("b")
require(stop() == places, "a thread waits at another place than in the snapshot")
time.sleep(7)  # Its lease runs out.
for address, data in image.items():
    os.pwrite(memory, data, address)
job.send_signal(signal.SIGCONT)
require(write("?") == "ok", "the program could not read after its restore")
p.send(signal.SIGSTOP, "s0", "s1", "s2")
threading.Timer(0.25, p.send, [signal.SIGCONT, "s0", "s1", "s2"]).start()
status = write("Z")
p.run("get", "r", p.folder / "out")
held = (p.folder / "out").read_text()[0]
verdict(status == "ok" and held != "Z", f"the write of Z gave {status}, and another client then reads {held}")
