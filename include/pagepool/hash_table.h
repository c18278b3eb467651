/* The hash table for C. hash_table.hpp gives each call's full contract.
 *
 * An array of keys, amounts or values holds `count` of them end to end. Every byte of a key counts, so it
 * must have no padding and hold no address, and a call compiles only if its keys' type is known to be so. C
 * cannot see into a struct, so name its fields: PAGEPOOL_STRUCT_KEYS(keys, contig, offset). Behind a void*
 * nothing can tell.
 */
#ifndef PAGEPOOL_HASH_TABLE_H
#define PAGEPOOL_HASH_TABLE_H

#include "pagepool/pagepool.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct pagepool_table pagepool_table;
typedef struct pagepool_writer pagepool_writer;

typedef struct pagepool_table_shape {
  uint32_t key_size;       /* 1 to 32 bytes. */
  uint32_t value_size;     /* 4 or 8 bytes for a count, and otherwise 0 to 32. */
  bool counts;             /* Whether it takes additions. If not, it takes insertions. */
  uint32_t writers;        /* Must be given: how many shares the input has. */
  uint32_t neighbour_bits; /* Keys that differ only in so many low bits are stored together. */
  uint64_t expected_keys;  /* Only a hint. */
} pagepool_table_shape;

typedef enum pagepool_field_type {
  PAGEPOOL_U8,
  PAGEPOOL_U16,
  PAGEPOOL_U32,
  PAGEPOOL_U64,
  PAGEPOOL_I8,
  PAGEPOOL_I16,
  PAGEPOOL_I32,
  PAGEPOOL_I64,
  PAGEPOOL_F32,
  PAGEPOOL_F64
} pagepool_field_type;

typedef enum pagepool_field_rule {
  PAGEPOOL_RULE_ADD,
  PAGEPOOL_RULE_MIN,
  PAGEPOOL_RULE_MAX,
  PAGEPOOL_RULE_OR,
  PAGEPOOL_RULE_FIRST,
  PAGEPOOL_RULE_LAST
} pagepool_field_rule;

/* One of up to 8. A value is laid out as a struct of its fields. table_fields.hpp gives the rules. */
typedef struct pagepool_field {
  const char* name;
  uint32_t type;  /* A pagepool_field_type. */
  uint32_t rule;  /* A pagepool_field_rule. */
  uint32_t count; /* Of elements: 1, or more for an array. */
} pagepool_field;

/* Makes the table of `input`, or joins it if another task has. `input` names the data of all shares by its
 * content, and another gives PAGEPOOL_EXISTS. `options` are for the table's own client, and may be NULL. */
pagepool_status pagepool_table_create_for(const char* name, const char* input,
                                          const pagepool_table_shape* shape, const pagepool_options* options,
                                          pagepool_table** table);
/* The same for values with named fields, whose struct has the shape's `value_size`. */
pagepool_status pagepool_table_create_with_fields(const char* name, const char* input,
                                                  const pagepool_table_shape* shape,
                                                  const pagepool_field* fields, size_t field_count,
                                                  const pagepool_options* options, pagepool_table** table);
pagepool_status pagepool_table_open_for(const char* name, const char* input, const pagepool_options* options,
                                        pagepool_table** table);
/* Opens whichever table has that name now. It gives no writer. */
pagepool_status pagepool_table_open_any(const char* name, const pagepool_options* options,
                                        pagepool_table** table);
/* The same through the program's own client, which must stay open until the table and its writers are closed.
 * They leave it to the program to renew its lease. A table without fields has a `field_count` of 0. */
pagepool_status pagepool_create_table(pagepool_client* client, const char* name, const char* input,
                                      const pagepool_table_shape* shape, const pagepool_field* fields,
                                      size_t field_count, pagepool_table** table);
pagepool_status pagepool_open_table(pagepool_client* client, const char* name, const char* input,
                                    pagepool_table** table);
pagepool_status pagepool_open_any_table(pagepool_client* client, const char* name, pagepool_table** table);
/* Says what a table of release 0.5.0 or before holds. The handle, which no other thread may be using, then
 * gives writers. */
pagepool_status pagepool_table_adopt(pagepool_table* table, const char* input, uint32_t writers);
/* Frees the handle, which may be NULL. The table stays in the pool, and its writers go on. */
void pagepool_table_close(pagepool_table* table);
pagepool_status pagepool_table_get_shape(pagepool_table* table, pagepool_table_shape* shape);
/* Field `number`, from 0, or PAGEPOOL_OUT_OF_RANGE past the last. Its name lasts as the input's does. */
pagepool_status pagepool_table_get_field(pagepool_table* table, size_t number, pagepool_field* field);
/* The name lasts until the handle is closed or adopts. It is empty if the table has yet to be adopted. */
pagepool_status pagepool_table_get_input(pagepool_table* table, const char** input);

/* A key that is missing gets zeros. `found` may be NULL. Like a scan and a seal, it gives PAGEPOOL_CONFLICT
 * until every writer has finished. */
pagepool_status pagepool_table_look_up(pagepool_table* table, const void* keys, size_t count, void* values,
                                       bool* found);
/* False ends the scan with PAGEPOOL_RETRY. */
typedef bool (*pagepool_visitor)(void* user, const void* keys, const void* values, size_t count);
/* Visits each key of share `part`, from 1, of `parts`. */
pagepool_status pagepool_table_scan(pagepool_table* table, uint32_t part, uint32_t parts,
                                    pagepool_visitor visit, void* user);
pagepool_status pagepool_table_count_keys(pagepool_table* table, uint32_t part, uint32_t parts,
                                          uint64_t* count);
/* The same three for what is stored so far, in a table that may not be whole. */
pagepool_status pagepool_table_look_up_stored(pagepool_table* table, const void* keys, size_t count,
                                              void* values, bool* found);
pagepool_status pagepool_table_scan_stored(pagepool_table* table, uint32_t part, uint32_t parts,
                                           pagepool_visitor visit, void* user);
pagepool_status pagepool_table_count_keys_stored(pagepool_table* table, uint32_t part, uint32_t parts,
                                                 uint64_t* count);
/* Merges what is stored now, which the next look-ups would otherwise have to. */
pagepool_status pagepool_table_merge(pagepool_table* table);
/* Makes the table read-only for good, after which it is read from a cache of 1 GiB or as limited. */
pagepool_status pagepool_table_seal(pagepool_table* table);
pagepool_status pagepool_table_limit_cache(pagepool_table* table, size_t bytes);
/* Discards the table for every task. */
pagepool_status pagepool_table_drop(pagepool_table* table);

/* Takes over the writer of share `number`. */
pagepool_status pagepool_writer_take(pagepool_table* table, uint32_t number, pagepool_writer** writer);
/* Where to go on from. At first the table has exactly the share up to here. A writer that has been taken
 * before takes no keys and does not finish until this is called. */
pagepool_status pagepool_writer_get_position(pagepool_writer* writer, uint64_t* position);
/* Each names the position that it reaches. If `amounts` is NULL, each key's count rises by 1. */
pagepool_status pagepool_writer_add(pagepool_writer* writer, const void* keys, const void* amounts,
                                    size_t count, uint64_t position);
pagepool_status pagepool_writer_insert(pagepool_writer* writer, const void* keys, const void* values,
                                       size_t count, uint64_t position);
/* `only` is NULL for all fields, or else the names of one or more, which end with NULL. */
pagepool_status pagepool_writer_update(pagepool_writer* writer, const void* keys, const void* values,
                                       size_t count, uint64_t position, const char* const* only);
pagepool_status pagepool_writer_erase(pagepool_writer* writer, const void* keys, size_t count,
                                      uint64_t position);
/* Erases every key of the table whose field is outside the bounds, which may be infinite. `field` is NULL for
 * a count. */
pagepool_status pagepool_writer_retain(pagepool_writer* writer, const char* field, long double at_least,
                                       long double at_most, uint64_t position);
/* Returns once everything so far is stored. */
pagepool_status pagepool_writer_flush(pagepool_writer* writer);
/* Flushes, and waits until every writer has reached `step`, from 1. PAGEPOOL_RETRY names those that have not.
 */
pagepool_status pagepool_writer_barrier(pagepool_writer* writer, uint64_t step, uint64_t timeout_us);
/* Flushes, and says that the share ends here, for good. */
pagepool_status pagepool_writer_finish(pagepool_writer* writer);
pagepool_status pagepool_writer_is_finished(pagepool_writer* writer, bool* is_finished);
/* Flushes, and frees the writer even if that fails. It does not finish it. It may be NULL. */
pagepool_status pagepool_writer_close(pagepool_writer* writer);

#ifdef __cplusplus
}
#endif

#include "pagepool/key_checks.h"

#endif
