"""One thread makes the program's first connect while another forks. --control has connected before.

About one run in a hundred shows it.
"""

import sys
import time

from tests.open_bugs.harness.checks import verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import compile_client

JOB = r"""
#include <pagepool/pagepool.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
static void* join(void* unused) {
  pagepool_client* client;
  if (pagepool_connect(&(pagepool_options){0}, &client)) _exit(0);
  pagepool_close(client);
  return 0;
}
int main(int count, char** words) {
  pthread_t thread;
  if (count > 2) join(0);
  pthread_create(&thread, 0, join, 0);
  for (volatile int n = atoi(words[1]); n > 0; --n) continue;
  for (int n = 0; n < 4; ++n) if (fork() == 0) join(0), _exit(0);
  while (wait(0) > 0) continue;
  return pthread_join(thread, 0);
}
"""

p = Local()
p.servers(2)
compile_client(JOB, p.folder / "job", "c")
runs, end = 0, time.monotonic() + 10
while time.monotonic() < end:
    runs += 1
    job = p.launch("job", [p.folder / "job", runs % 20 * 10_000, *sys.argv[1:]])
    if not within(12, lambda: job.poll() is not None, 0.002):  # A connect gives up after 10 s.
        verdict(True, f"in run {runs}, a child is still connecting after 12 s")
verdict(False, f"every child connected in {runs} runs")
