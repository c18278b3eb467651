/* Part of hash_table.h. Where a C compiler can tell that the keys' type has padding, as GCC can from
 * version 11, these macros make the call give PAGEPOOL_INVALID. Each argument is still evaluated once.
 * In C++ such a call does not compile. */
#ifndef PAGEPOOL_KEY_PADDING_H
#define PAGEPOOL_KEY_PADDING_H

/* Stands in for such keys. */
#define PAGEPOOL_PADDED_KEYS_ 1

#if defined(__cplusplus) && __cplusplus >= 201103L && defined(__GNUC__)
extern "C++" {
#include <type_traits>

namespace pagepool {

/* Any pointer to keys, unless their type may have padding. The compiler cannot tell for a struct with floats.
 */
struct UnpaddedKeys {
  UnpaddedKeys(const void* keys) : bytes(keys) {}  // NOLINT(google-explicit-constructor)
  template <typename Keys>
  UnpaddedKeys(const Keys* keys) : bytes(keys) {  // NOLINT(google-explicit-constructor)
    using Key = typename std::remove_all_extents<Keys>::type;
    static_assert(__has_unique_object_representations(Key) || std::is_same<Key, float>::value ||
                      std::is_same<Key, double>::value,
                  "the keys' type may have padding, whose stray bytes would make one key count as many: "
                  "fill its gaps with fields, or if it has none cast the pointer to const void*");
  }

  const void* bytes;
};

}  // namespace pagepool

inline pagepool_status pagepool_look_up_unpadded(pagepool_table* table, pagepool::UnpaddedKeys keys,
                                                 size_t count, void* values, bool* found) {
  return pagepool_table_look_up(table, keys.bytes, count, values, found);
}
inline pagepool_status pagepool_add_unpadded(pagepool_writer* writer, pagepool::UnpaddedKeys keys,
                                             const void* amounts, size_t count, uint64_t position) {
  return pagepool_writer_add(writer, keys.bytes, amounts, count, position);
}
inline pagepool_status pagepool_insert_unpadded(pagepool_writer* writer, pagepool::UnpaddedKeys keys,
                                                const void* values, size_t count, uint64_t position) {
  return pagepool_writer_insert(writer, keys.bytes, values, count, position);
}
}

/* Overloads would make the functions' addresses ambiguous. */
#define pagepool_table_look_up(...) pagepool_look_up_unpadded(__VA_ARGS__)
#define pagepool_writer_add(...) pagepool_add_unpadded(__VA_ARGS__)
#define pagepool_writer_insert(...) pagepool_insert_unpadded(__VA_ARGS__)

#elif !defined(__cplusplus) && !defined(__clang__) && defined(__GNUC__) && defined(__has_builtin)
#if __has_builtin(__builtin_clear_padding)
#pragma GCC system_header

/* A null pointer, or one to void, counts as a pointer to bytes. */
#define PAGEPOOL_TYPED_(keys) \
  _Generic((keys), int : "", long : "", void* : "", const void* : "", default : (keys))
/* A pointer to an array counts as one to its items. Only an array changes its type behind a comma. */
#define PAGEPOOL_ITEMS_(to)                                                                                \
  __builtin_choose_expr(__builtin_types_compatible_p(__typeof__(*(to)), __typeof__(((void)0, *(to)))), to, \
                        *(to))
/* Each step repeats its argument, so this names the type after three. */
#define PAGEPOOL_STEP_IN_(to, name) \
  typedef __typeof__(((void)0, PAGEPOOL_ITEMS_(PAGEPOOL_ITEMS_(PAGEPOOL_ITEMS_(to))))) name

/* The type of a variable array is evaluated, unlike the branch of a condition that is not taken. */
#define PAGEPOOL_HAS_PADDING_(keys)                                                                \
  __extension__({                                                                                  \
    typedef __typeof__(0 ? PAGEPOOL_TYPED_(keys) : 0) pagepool_0_;                                 \
    PAGEPOOL_STEP_IN_((pagepool_0_)0, pagepool_3_);                                                \
    PAGEPOOL_STEP_IN_((pagepool_3_)0, pagepool_6_);                                                \
    PAGEPOOL_STEP_IN_((pagepool_6_)0, pagepool_9_);                                                \
    PAGEPOOL_STEP_IN_((pagepool_9_)0, pagepool_12_);                                               \
    __typeof__(((void)0, *(pagepool_12_)0)) pagepool_probes_[2];                                   \
    _Static_assert(                                                                                \
        __builtin_types_compatible_p(__typeof__(*(pagepool_12_)0), __typeof__(*pagepool_probes_)), \
        "the keys lie in arrays over twelve deep: give the first key's address");                  \
    __builtin_memset(pagepool_probes_, 0xff, sizeof pagepool_probes_);                             \
    __builtin_clear_padding(&pagepool_probes_[0]);                                                 \
    __builtin_memcmp(&pagepool_probes_[0], &pagepool_probes_[1], sizeof pagepool_probes_[0]) != 0; \
  })

static inline const void* pagepool_keys_unless_(int is_padded, const void* keys) {
  return is_padded ? (const void*)PAGEPOOL_PADDED_KEYS_ : keys;
}

/* A comma between braces, as in (int[]){1, 2}, parts a macro's arguments. Such a call has more than five,
 * and goes unchecked. */
#define PAGEPOOL_CHECKED_(first, keys, ...) \
  first, pagepool_keys_unless_(PAGEPOOL_HAS_PADDING_(keys), keys), __VA_ARGS__
#define PAGEPOOL_UNCHECKED_(...) __VA_ARGS__
#define PAGEPOOL_FIVE_() 0, PAGEPOOL_CHECKED_
#define PAGEPOOL_SIXTH_(a, b, c, d, e, f, ...) f()
#define PAGEPOOL_SECOND_(a, b, ...) b
#define PAGEPOOL_CHOOSE_(...) PAGEPOOL_SECOND_(__VA_ARGS__)
#define PAGEPOOL_ARGUMENTS_(...) \
  PAGEPOOL_CHOOSE_(PAGEPOOL_SIXTH_(__VA_ARGS__, PAGEPOOL_FIVE_, 0), PAGEPOOL_UNCHECKED_, 0)(__VA_ARGS__)

#define pagepool_table_look_up(...) (pagepool_table_look_up)(PAGEPOOL_ARGUMENTS_(__VA_ARGS__))
#define pagepool_writer_add(...) (pagepool_writer_add)(PAGEPOOL_ARGUMENTS_(__VA_ARGS__))
#define pagepool_writer_insert(...) (pagepool_writer_insert)(PAGEPOOL_ARGUMENTS_(__VA_ARGS__))

#endif
#endif

#endif
