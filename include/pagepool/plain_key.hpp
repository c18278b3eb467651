// Which types may be a hash table's keys. hash_table.h uses this too, so it keeps to C++11.
#pragma once

#include <array>
#include <type_traits>

namespace pagepool {

/// Whether `Key` is known to hold no address. A program may specialize it for a class of its own.
template <typename Key, typename = void>
struct HoldsNoAddress
    : std::integral_constant<bool, std::is_integral<Key>::value || std::is_enum<Key>::value> {};

#ifdef __has_builtin
#if __has_builtin(__builtin_bit_cast)
template <typename Key>
struct KeyBytes {
  unsigned char bytes[sizeof(Key)];  // NOLINT(modernize-avoid-c-arrays)
};

template <typename Key, typename = void>
struct CastsFromBytes : std::false_type {};
/// This cast is a constant expression only if there is no pointer, reference or union at any depth.
template <typename Key>
struct CastsFromBytes<
    Key, typename std::enable_if<
             __builtin_bit_cast(KeyBytes<Key>, __builtin_bit_cast(Key, KeyBytes<Key>{})).bytes[0] == 0>::type>
    : std::true_type {};

/// GCC 12's cast overlooks the items of an array. So these initialize a struct's innermost fields in turn.
template <bool kOnlyAddresses>
struct InnermostField {
  template <typename Field, typename = typename std::enable_if<!__is_aggregate(Field)>::type,
            typename = typename std::enable_if<!(kOnlyAddresses && HoldsNoAddress<Field>::value)>::type>
  operator Field() const;  // NOLINT(google-explicit-constructor)
};
template <typename Key, typename... Before>
auto takes_address_after(int) -> decltype(Key{Before{}..., InnermostField<true>{}}, std::true_type{});
template <typename Key, typename... Before>
std::false_type takes_address_after(...);
template <typename Key, bool kMayHaveMore, typename... Before>
struct HasAddressField : std::false_type {};
template <typename Key, typename... Before>
struct HasAddressField<Key, true, Before...>
    : std::conditional<
          decltype(takes_address_after<Key, Before...>(0))::value, std::true_type,
          HasAddressField<Key, (sizeof...(Before) < 32), Before..., InnermostField<false>>>::type {};

/// Nothing can look into a class that is no aggregate, if the cast has that fault.
template <typename Key>
struct MayHideAddress
    : std::integral_constant<bool, CastsFromBytes<std::array<void*, 1>>::value&& __is_class(Key) &&
                                       !__is_aggregate(Key) && sizeof(Key) >= sizeof(void*)> {};

template <typename Key>
struct HoldsNoAddress<Key, typename std::enable_if<CastsFromBytes<Key>::value>::type>
    : std::integral_constant<bool, !MayHideAddress<Key>::value &&
                                       !HasAddressField<Key, __is_aggregate(Key)>::value> {};
#endif
#endif

/// Keys are compared as bytes. So their type must be known to have no padding, no floats and no address.
template <typename Keys,
          typename Key = typename std::remove_cv<typename std::remove_all_extents<Keys>::type>::type>
struct IsPlainKey
    : std::conditional<__has_unique_object_representations(Key), HoldsNoAddress<Key>, std::false_type>::type {
};

}  // namespace pagepool

#define PAGEPOOL_NOT_PLAIN_                                                                               \
  "the keys' type may have padding or hold an address, which would make one key count as many: fill its " \
  "gaps with fields, and copy what a pointer or view refers to into an array. GCC 12 cannot see into a "  \
  "class with a constructor or private members: specialize pagepool::HoldsNoAddress for it. "
