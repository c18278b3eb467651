/* table_task TABLE WAY WRITER END [die] adds the keys from its writer's position up to END. Without WRITER it
 * seals the table, and prints how many keys have each count. With NAMES_INPUT it has today's calls, and WAY
 * is create, any, stored or adopt. Otherwise it has those of release 0.5.0. */
#include <pagepool/hash_table.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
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

static pagepool_table* table_by(const char* name, const char* way) {
  pagepool_table_shape shape = {.key_size = 8, .value_size = 8, .counts = true};
  pagepool_table* table = NULL;
#ifdef NAMES_INPUT
  shape.writers = 3;
  check(strcmp(way, "create") == 0 ? pagepool_table_create_for(name, "numbers", &shape, NULL, &table)
                                   : pagepool_table_open_any(name, NULL, &table));
  if (strcmp(way, "adopt") == 0) check(pagepool_table_adopt(table, "numbers", shape.writers));
#else
  (void)way;
  check(pagepool_table_create(name, &shape, NULL, &table));
#endif
  return table;
}

int main(int argc, char** argv) {
  pagepool_table* table = table_by(argv[1], argv[2]);
  if (argc == 3) {
    size_t keys[kCounts] = {0};
    __typeof__(&pagepool_table_scan) scan = pagepool_table_scan;
#ifdef NAMES_INPUT
    if (strcmp(argv[2], "stored") == 0) scan = pagepool_table_scan_stored;
#endif
    check(pagepool_table_seal(table));
    check(scan(table, 1, 1, note, keys));
    printf("%zu %zu %zu %zu\n", keys[0], keys[1], keys[2], keys[3]);
    return 0;
  }
  pagepool_writer* writer = NULL;
  uint64_t at = 0;
  const uint32_t number = (uint32_t)strtoul(argv[3], NULL, 10);
#ifdef NAMES_INPUT
  check(pagepool_writer_take(table, number, &writer));
  check(pagepool_writer_get_position(writer, &at));
#else
  check(pagepool_writer_open(table, number, &writer, &at));
#endif
  for (uint64_t keys[kStep]; at < strtoul(argv[4], NULL, 10); at += kStep) {
    for (size_t i = 0; i < kStep; ++i) keys[i] = at + i;
    check(pagepool_writer_add(writer, keys, NULL, kStep, at + kStep));
  }
  if (argc > 5) _exit(0);
#ifdef NAMES_INPUT
  check(pagepool_writer_finish(writer));
#endif
  check(pagepool_writer_close(writer));
  return 0;
}
