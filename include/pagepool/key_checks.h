/* Part of hash_table.h. A call compiles only if its keys' type is known to be plain bytes, with no padding
 * and no address. Each argument is still evaluated once. */
#ifndef PAGEPOOL_KEY_CHECKS_H
#define PAGEPOOL_KEY_CHECKS_H

#ifdef __cplusplus
extern "C++" {
#include "pagepool/plain_key.hpp"

namespace pagepool {

struct PlainKeys {
  PlainKeys(const void* keys) : bytes(keys) {}  // NOLINT(google-explicit-constructor)
  template <typename Keys>
  PlainKeys(const Keys* keys) : bytes(keys) {  // NOLINT(google-explicit-constructor)
    using Key = typename std::remove_all_extents<Keys>::type;
    static_assert(
        IsPlainKey<Key>::value || std::is_same<Key, float>::value || std::is_same<Key, double>::value,
        PAGEPOOL_NOT_PLAIN_ "If it has neither, cast the pointer to const void*");
  }

  const void* bytes;
};

/* Stands in for a call whose second argument is keys. */
template <typename Handle, typename... Rest>
struct KeyedCall {
  pagepool_status operator()(Handle* handle, PlainKeys keys, Rest... rest) const {
    return call(handle, keys.bytes, rest...);
  }

  pagepool_status (*call)(Handle*, const void*, Rest...);
};

}  // namespace pagepool

template <typename Handle, typename... Rest>
pagepool::KeyedCall<Handle, Rest...> pagepool_checked(pagepool_status (*call)(Handle*, const void*,
                                                                              Rest...)) {
  return {call};
}
}

/* Overloads would make the functions' addresses ambiguous. */
#define PAGEPOOL_CHECKED_(call, ...) pagepool_checked(call)(__VA_ARGS__)
#define PAGEPOOL_STRUCT_KEYS(keys, ...) (keys)

#else
#pragma GCC system_header

/* Before C11, glibc puts a macro in this keyword's place, which drops the message. */
#ifdef _Static_assert
#undef _Static_assert
#define _Static_assert __extension__ _Static_assert
#endif

/* A null pointer, or one to void, counts as a pointer to bytes. The type of a variable array is evaluated,
 * unlike the branch of a condition that is not taken. */
#define PAGEPOOL_POINTER_TYPE_(keys) \
  __typeof__(0 ? _Generic((keys), int : "", long : "", void* : "", const void* : "", default : (keys)) : 0)
/* A pointer to an array counts as one to its items. Only an array changes its type behind a comma. */
#define PAGEPOOL_ITEMS_(to)                                                                                \
  __builtin_choose_expr(__builtin_types_compatible_p(__typeof__(*(to)), __typeof__(((void)0, *(to)))), to, \
                        *(to))
/* The compilers' classes 1 to 4 are integers, and 8 is floats, of which long double has padding. */
#define PAGEPOOL_IS_NUMBER_(item)                                                \
  ((__builtin_classify_type(item) >= 1 && __builtin_classify_type(item) <= 4) || \
   (__builtin_classify_type(item) == 8 && sizeof(item) <= sizeof(double)))
#define PAGEPOOL_POINTS_TO_NUMBERS_(to) \
  PAGEPOOL_IS_NUMBER_(*PAGEPOOL_ITEMS_(PAGEPOOL_ITEMS_(PAGEPOOL_ITEMS_(to))))

#define PAGEPOOL_CHECKED_(call, handle, keys, ...)                                                         \
  (__extension__({                                                                                         \
     _Static_assert(!__builtin_strchr(#keys, '{') || __builtin_strchr(#keys, '}'),                         \
                    "the commas of a compound literal part a macro's arguments: put it in parentheses");   \
     typedef PAGEPOOL_POINTER_TYPE_(keys) pagepool_keys_;                                                  \
     _Static_assert(PAGEPOOL_POINTS_TO_NUMBERS_((pagepool_keys_)0),                                        \
                    "keys other than numbers may have padding or hold an address, which would make one "   \
                    "key count as many: give structs as PAGEPOOL_STRUCT_KEYS(keys, each field), and copy " \
                    "what a pointer refers to into an array");                                             \
   }),                                                                                                     \
   call(handle, keys, __VA_ARGS__))

/* How many bytes of a key lie in those of up to eight fields that are numbers or arrays of them. */
#define PAGEPOOL_IN_1_(key, field) (PAGEPOOL_POINTS_TO_NUMBERS_(&key.field) ? sizeof key.field : 0)
#define PAGEPOOL_IN_2_(key, field, ...) PAGEPOOL_IN_1_(key, field) + PAGEPOOL_IN_1_(key, __VA_ARGS__)
#define PAGEPOOL_IN_3_(key, field, ...) PAGEPOOL_IN_1_(key, field) + PAGEPOOL_IN_2_(key, __VA_ARGS__)
#define PAGEPOOL_IN_4_(key, field, ...) PAGEPOOL_IN_1_(key, field) + PAGEPOOL_IN_3_(key, __VA_ARGS__)
#define PAGEPOOL_IN_5_(key, field, ...) PAGEPOOL_IN_1_(key, field) + PAGEPOOL_IN_4_(key, __VA_ARGS__)
#define PAGEPOOL_IN_6_(key, field, ...) PAGEPOOL_IN_1_(key, field) + PAGEPOOL_IN_5_(key, __VA_ARGS__)
#define PAGEPOOL_IN_7_(key, field, ...) PAGEPOOL_IN_1_(key, field) + PAGEPOOL_IN_6_(key, __VA_ARGS__)
#define PAGEPOOL_IN_8_(key, field, ...) PAGEPOOL_IN_1_(key, field) + PAGEPOOL_IN_7_(key, __VA_ARGS__)
#define PAGEPOOL_IN_ALL_(a, b, c, d, e, f, g, h, count, ...) PAGEPOOL_IN_##count##_

#define PAGEPOOL_STRUCT_KEYS(keys, ...)                                                                      \
  (__extension__({                                                                                           \
     __typeof__(*(keys)) pagepool_key_;                                                                      \
     _Static_assert(sizeof pagepool_key_ == PAGEPOOL_IN_ALL_(__VA_ARGS__, 8, 7, 6, 5, 4, 3, 2, 1, 0)(        \
                                                pagepool_key_, __VA_ARGS__),                                 \
                    "the fields that are named do not fill the key with numbers, and padding or an address " \
                    "would make one key count as many: fill its gaps with fields, and name them all");       \
   }),                                                                                                       \
   (const void*)(keys))
#endif

#define pagepool_table_look_up(...) PAGEPOOL_CHECKED_(pagepool_table_look_up, __VA_ARGS__)
#define pagepool_table_look_up_stored(...) PAGEPOOL_CHECKED_(pagepool_table_look_up_stored, __VA_ARGS__)
#define pagepool_writer_add(...) PAGEPOOL_CHECKED_(pagepool_writer_add, __VA_ARGS__)
#define pagepool_writer_insert(...) PAGEPOOL_CHECKED_(pagepool_writer_insert, __VA_ARGS__)
#define pagepool_writer_update(...) PAGEPOOL_CHECKED_(pagepool_writer_update, __VA_ARGS__)
#define pagepool_writer_erase(...) PAGEPOOL_CHECKED_(pagepool_writer_erase, __VA_ARGS__)

#endif
