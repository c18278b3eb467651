"""C adds one key 20 times through a `void*`, with stray bytes in its padding. --control has zeros."""

import subprocess
import sys

import pagepool

from tests.open_bugs.harness.checks import judge
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import compile_client

JOB = r"""
#include <pagepool/hash_table.h>
#include <string.h>
int main(int count, char** words) {
  struct { uint32_t a; uint8_t b; } key;
  const pagepool_table_shape shape = {.key_size = sizeof key, .value_size = 8, .counts = true};
  pagepool_table* table;
  pagepool_writer* writer;
  uint64_t at;
  if (pagepool_table_create("t", &shape, 0, &table) || pagepool_writer_open(table, 0, &writer, &at)) return 1;
  while (++at <= 20) {
    memset(&key, count > 1 ? 0 : at, sizeof key);
    key.a = key.b = 7;
    if (pagepool_writer_add(writer, (void*)&key, NULL, 1, at)) return 1;
  }
  return pagepool_writer_close(writer);
}
"""

p = Local()
p.servers(2)
compile_client(JOB, p.folder / "job", "c")
subprocess.run([p.folder / "job", *sys.argv[1:]], check=True)
judge({"keys": len(pagepool.HashTable.open("t").scan()[1])}, at_most={"keys": 1})
