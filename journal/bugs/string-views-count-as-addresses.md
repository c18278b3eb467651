# A table counts the addresses in string views (open)

**Found by** the independent test of the writers' ledger. A C++ program added the 16-mers of `ACGTACGT...` as `string_view`s, and four keys became 85.

**Cause.** A view has 16 bytes and no padding, so it passes for a key of that size. A `const char*` does so for the default size.

**Software can end it.** `KeyRange` can exclude `std::is_pointer_v` and `std::ranges::borrowed_range`. It cannot see an address inside a struct.
