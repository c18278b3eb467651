"""A client's process is put back to a snapshot, and writes. Its wall clock is a minute behind.

The snapshot is its private memory, taken and put back while it waits at one place.
With --control its clock is right.
"""

import os
import re
import signal
import subprocess
import time
from pathlib import Path

from tests.open_bugs.harness.checks import CONTROL, require, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import compile_client

JOB = r"""
#define _GNU_SOURCE
#include <pagepool/pagepool.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static pagepool_client* client;
static pagepool_region region;
static char page[4096], letter;
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME && access("behind", F_OK) == 0) time->tv_sec -= 60;
  return result;
}
int main(void) {
  if (pagepool_connect(&(pagepool_options){0}, &client)) return 2;
  if (pagepool_create_region(client, "r", 1, &region)) return 2;
  while (read(0, &letter, 1) == 1) {
    memset(page, letter, sizeof page);
    pagepool_request request = pagepool_write_request(&region, 0, page);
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
job = subprocess.Popen(["./job"], cwd=p.folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
process = Path(f"/proc/{job.pid}")
require(write("a") == "ok", "the first write failed")
places, memory, image = stop(), os.open(process / "mem", os.O_RDWR), {}
for first, end in re.findall(r"(\w+)-(\w+) rw-p ", (process / "maps").read_text()):
    image[int(first, 16)] = os.pread(memory, int(end, 16) - int(first, 16), int(first, 16))
job.send_signal(signal.SIGCONT)
time.sleep(5)
require(write("b") == write("c") == "ok", "a write after the snapshot failed")
require(stop() == places, "a thread waits at another place than in the snapshot")
time.sleep(7)  # Its lease runs out.
if not CONTROL:
    (p.folder / "behind").touch()
for address, data in image.items():
    os.pwrite(memory, data, address)
job.send_signal(signal.SIGCONT)
status = write("d")
verdict(status != "ok", f"after up to 30 tries, the write gave {status}")
