# A table counts the addresses in string views

**Found by** the independent test of the writers' ledger. A C++ program added the 16-mers of `ACGTACGT...` as `string_view`s, and four keys became 85.

**Cause.** A view has 16 bytes and no padding, so it passes for a key of that size. A `const char*` does so for the default size.

**Fix.** `bit_cast` is a constant expression only for a type with no pointer at any depth, so `IsPlainKey` tries one. Excluding pointers and borrowed ranges by name would have missed a struct that holds a view.
GCC 12 overlooks the items of an array there, and passed `array<string_view, 2>`. So an aggregate's innermost fields are also tried one by one, by brace elision.
Python refuses a record with a field of objects, and C follows [its own rule](clang-counts-padded-keys-as-many.md).

**Cost.** Sound keys that the cast cannot handle need `std::as_bytes`: unions, classes with no `constexpr` constructor, and bit-fields under Clang.

**What the fix had left.** An independent test found two more, each accepted and counted as many keys.

- Under GCC 12, a class with a constructor or private members and an array of views or pointers, such as a pair of words. Brace elision cannot enter it. Casting from bytes that are not zero, and copying the result, did not make that compiler object either.
  So a compiler whose cast passes `array<void*, 1>` now refuses every such class that is large enough for an address. That includes sound ones, such as `bitset<64>`. They specialize `HoldsNoAddress`, which unlike `as_bytes` keeps the check for padding.
- In Python, a record with a `longdouble` field, six of whose bytes are stray: four keys became 111. C already refused it.

**Tests.** `test_the_cpp_calls_take_only_plain_keys`, and `test_keys_may_be_records_unless_they_have_padding`.
