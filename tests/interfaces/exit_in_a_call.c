/* Exits from a signal's handler, in a look-up that waits, with a key that is not stored. */
#include <pagepool/hash_table.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void leave(int number) { exit(number != SIGALRM); }

int main(void) {
  const pagepool_table_shape shape = {.key_size = 8, .value_size = 8, .counts = true};
  pagepool_table* table = NULL;
  pagepool_writer* writer = NULL;
  uint64_t key = 0;
  uint64_t count = 0;
  if (pagepool_table_create("t", &shape, NULL, &table) || pagepool_writer_open(table, 0, &writer, &key) ||
      pagepool_writer_add(writer, &key, NULL, 1, 1) || signal(SIGALRM, leave) == SIG_ERR)
    return 2;
  if (write(STDOUT_FILENO, "\n", 1) != 1) return 2;
  getchar();
  alarm(1);
  pagepool_table_look_up(table, &key, 1, &count, NULL);
  return 3;
}
