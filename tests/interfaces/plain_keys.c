/* Gives a table keys in each form that C has. The checks of their type evaluate no argument again. */
#include <pagepool/hash_table.h>

int main(void) {
  const struct { uint32_t a, b; } whole[2] = {{7, 7}, {8, 8}}, *next = whole;
  const char rows[2][8] = {"row", "row"}, (*row)[8] = rows;
  const pagepool_table_shape shape = {.key_size = 8, .value_size = 8, .counts = true, .writers = 1};
  pagepool_table* table = NULL;
  pagepool_writer* writer = NULL;
  uint64_t at = 0;
  uint64_t count = 0;
  uint64_t row_count = 0;
  int wrong = 0;
  if (pagepool_table_create_for("plain", "keys", &shape, NULL, &table) ||
      pagepool_writer_take(table, 0, &writer) || pagepool_writer_get_position(writer, &at))
    return 1;
  wrong += pagepool_writer_add(writer, PAGEPOOL_STRUCT_KEYS(next++, a, b), NULL, 1, ++at) != PAGEPOOL_OK;
  wrong += pagepool_writer_add(writer, (const void*)whole, NULL, 1, ++at) != PAGEPOOL_OK;
  wrong += pagepool_writer_add(writer, ((uint32_t[]){7, 7}), NULL, 1, ++at) != PAGEPOOL_OK;
  wrong += pagepool_writer_add(writer, &rows, (uint64_t[]){10, 20}, 2, ++at) != PAGEPOOL_OK;
  wrong += pagepool_writer_add(writer, (const char(*)[1][at])row++, NULL, 1, 5) != PAGEPOOL_OK;
  wrong += pagepool_writer_add(writer, NULL, NULL, 0, 6) != PAGEPOOL_OK;
  wrong += pagepool_writer_finish(writer) != PAGEPOOL_OK;
  wrong += pagepool_writer_close(writer) != PAGEPOOL_OK;
  wrong += pagepool_table_look_up(table, PAGEPOOL_STRUCT_KEYS(whole, a, b), 1, &count, NULL) != PAGEPOOL_OK;
  wrong += pagepool_table_look_up_stored(table, rows, 1, &row_count, NULL) != PAGEPOOL_OK;
  pagepool_table_close(table);
  return wrong != 0 || count != 3 || row_count != 31 || next != whole + 1 || row != rows + 1;
}
