"""A program loads the library, and a thread makes its first call as malloc fails. --control: its second."""

import subprocess
import sys

from tests.open_bugs.harness.checks import said, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import compile_client

REFUSER = r"""
#include <dlfcn.h>
#include <pagepool/pagepool.h>
#include <pthread.h>
void* __libc_malloc(size_t size);
static _Thread_local bool refuses;
void* malloc(size_t size) { return refuses ? 0 : __libc_malloc(size); }
static __typeof__(pagepool_connect)* connect;
static void* work(void* control) {
  pagepool_client* client;
  if (control) connect(&(pagepool_options){0}, &client);
  refuses = true;
  connect(&(pagepool_options){0}, &client);
  refuses = false;
  return 0;
}
int main(int count, char** words) {
  pthread_t thread;
  connect = dlsym(dlopen("libpagepool.so", RTLD_NOW), "pagepool_connect");
  return pthread_create(&thread, 0, work, words[1]) || pthread_join(thread, 0);
}
"""

p = Local()
p.servers(2)
compile_client(REFUSER, p.folder / "job", "c")
done = subprocess.run([p.folder / "job", *sys.argv[1:]], capture_output=True, text=True)
verdict(done.returncode != 0, f"the program gave {said(done)}")
