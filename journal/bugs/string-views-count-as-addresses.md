# A table counts the addresses in string views

**Found by** the independent test of the writers' ledger. A C++ program added the 16-mers of `ACGTACGT...` as `string_view`s, and four keys became 85.

**Cause.** A view has 16 bytes and no padding, so it passes for a key of that size. A `const char*` does so for the default size.

**Fix.** `bit_cast` is a constant expression only for a type with no pointer at any depth, so `IsPlainKey` tries one. Excluding pointers and borrowed ranges by name would have missed a struct that holds a view.
GCC 12 overlooks the items of an array there, and passed `array<string_view, 2>`. So an aggregate's innermost fields are also tried one by one, by brace elision.
Python refuses a record with a field of objects, and C follows [its own rule](clang-counts-padded-keys-as-many.md).

**Cost.** Sound keys that the cast cannot handle need `std::as_bytes`: unions, classes with no `constexpr` constructor, and bit-fields under Clang. Under GCC 12, an array of pointers that is a private member still passes.

**Tests.** `test_the_cpp_calls_take_only_plain_keys`, and `test_keys_may_be_records_unless_they_have_padding`.
