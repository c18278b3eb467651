/* table_task WRITER END [die] adds the keys from its writer's position up to END, and table_task seals the
 * table and prints how many keys have each count. It has only calls of release 0.5.0, so it runs on either
 * library. */
#include <pagepool/hash_table.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kStep = 1000, kCounts = 4 };

static void check(pagepool_status status) {
  if (status == PAGEPOOL_OK) return;
  printf("%s\n", pagepool_last_error());
  exit(0);
}

static bool note(void* keys_by_count, const void* keys, const void* counts, size_t size) {
  (void)keys;
  for (size_t i = 0; i < size; ++i) ++((size_t*)keys_by_count)[((const uint64_t*)counts)[i] % kCounts];
  return true;
}

int main(int argc, char** argv) {
  const pagepool_table_shape shape = {.key_size = 8, .value_size = 8, .counts = true};
  pagepool_table* table = NULL;
  check(pagepool_table_create("numbers", &shape, NULL, &table));
  if (argc == 1) {
    size_t keys[kCounts] = {0};
    check(pagepool_table_seal(table));
    check(pagepool_table_scan(table, 1, 1, note, keys));
    printf("%zu %zu %zu %zu\n", keys[0], keys[1], keys[2], keys[3]);
    return 0;
  }
  pagepool_writer* writer = NULL;
  uint64_t at = 0;
  check(pagepool_writer_open(table, (uint32_t)strtoul(argv[1], NULL, 10), &writer, &at));
  for (uint64_t keys[kStep]; at < strtoul(argv[2], NULL, 10); at += kStep) {
    for (size_t i = 0; i < kStep; ++i) keys[i] = at + i;
    check(pagepool_writer_add(writer, keys, NULL, kStep, at + kStep));
  }
  if (argc > 3) _exit(0);
  check(pagepool_writer_close(writer));
  return 0;
}
