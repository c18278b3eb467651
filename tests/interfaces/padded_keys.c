/* Gives a table keys in each form that C has. Only those with padding may be refused. */
#include <pagepool/hash_table.h>

int main(void) {
  const struct {
    uint32_t a;
    uint8_t b;
  } padded[1] = {{7, 7}};
  const struct { uint32_t a, b; } whole[2] = {{7, 7}, {8, 8}}, *next = whole;
  __typeof__(&padded[0]) addresses[1] = {padded};
  const char rows[1][8] = {"row"};
  const pagepool_table_shape shape = {.key_size = 8, .value_size = 8, .counts = true};
  pagepool_table* table = NULL;
  pagepool_writer* writer = NULL;
  uint64_t at = 0;
  uint64_t count = 0;
  int wrong = 0;
  if (pagepool_table_create("padded", &shape, NULL, &table) || pagepool_writer_open(table, 0, &writer, &at))
    return 1;
  wrong += pagepool_writer_add(writer, padded, NULL, 1, ++at) != PAGEPOOL_INVALID;
  wrong += pagepool_table_look_up(table, &padded[0], 1, &count, NULL) != PAGEPOOL_INVALID;
  wrong += pagepool_writer_add(writer, &padded, NULL, 1, ++at) != PAGEPOOL_INVALID;
  wrong += pagepool_writer_add(writer, (__typeof__(padded)(*)[1][at])padded, NULL, 1, 9) != PAGEPOOL_INVALID;
  wrong += pagepool_writer_add(writer, (__typeof__(padded)(*)[1][1][1][1][1])padded, NULL, 1, 9) !=
           PAGEPOOL_INVALID;
  wrong += pagepool_writer_add(writer, &rows, NULL, 1, ++at) != PAGEPOOL_OK;
  wrong += pagepool_writer_add(writer, addresses, NULL, 1, ++at) != PAGEPOOL_OK;
  wrong += pagepool_writer_add(writer, next++, NULL, 1, ++at) != PAGEPOOL_OK;
  wrong += pagepool_writer_add(writer, (const void*)whole, NULL, 1, ++at) != PAGEPOOL_OK;
  wrong += pagepool_writer_add(writer, (uint32_t[]){7, 7}, NULL, 1, ++at) != PAGEPOOL_OK;
  wrong += pagepool_writer_add(writer, rows, NULL, 1, ++at) != PAGEPOOL_OK;
  wrong += pagepool_writer_add(writer, NULL, NULL, 0, ++at) != PAGEPOOL_OK;
  wrong += pagepool_writer_close(writer) != PAGEPOOL_OK;
  wrong += pagepool_table_look_up(table, whole, 1, &count, NULL) != PAGEPOOL_OK;
  pagepool_table_close(table);
  return wrong != 0 || count != 3 || next != whole + 1;
}
