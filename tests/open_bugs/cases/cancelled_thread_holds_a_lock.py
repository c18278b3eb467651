"""A thread is cancelled while it holds a lock that its completion takes. With --control it lets go first."""

import sys

from tests.open_bugs.harness.checks import require, verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import compile_client

JOB = r"""
#include <pagepool/pagepool.h>
#include <pthread.h>
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pagepool_client* client;
static pagepool_region region;
static char page[4096];
static void unlock(void* unused) { pthread_mutex_unlock(&lock); }
static void done(pagepool_request* request) { pthread_mutex_lock(&lock), unlock(0); }
static void* work(void* control) {
  pagepool_request request = pagepool_write_request(&region, 0, page);
  size_t started;
  pthread_mutex_lock(&lock);
  pthread_cleanup_push(unlock, 0);
  pagepool_submit(client, &request, 1, done, &started);
  pthread_cancel(pthread_self());
  if (!control) pagepool_write_bytes(client, &region, 4096, page, sizeof page);
  pthread_cleanup_pop(1);
  pagepool_flush(client);
  return 0;
}
int main(int count, char** words) {
  pthread_t thread;
  if (pagepool_connect(&(pagepool_options){0}, &client)) return 1;
  if (pagepool_create_region(client, "r", 2, &region)) return 1;
  return pthread_create(&thread, 0, work, words[1]) || pthread_join(thread, 0);
}
"""

p = Local()
p.servers(2)
compile_client(JOB, p.folder / "job", "c")
job = p.launch("job", [p.folder / "job", *sys.argv[1:]])
ended = within(5, lambda: not p.runs("job"))
require(not job.returncode, "the program failed")
verdict(not ended, f"the thread has ended: {ended}")
