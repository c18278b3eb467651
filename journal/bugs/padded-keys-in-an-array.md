# The check for padded keys missed a pointer to an array

**Found by** the tester of clients and connectors. With GCC, `keys` was refused, but `&keys` or an array of rows made 20 keys of one.

**Cause.** The comma that drops `const` also turns an array into a pointer, which has no padding.

**Fix.** The macro first steps into up to twelve levels of arrays, and deeper ones do not compile. It first stopped at three, in silence. Probing the whole array would put all of it on the stack.

**Replaced.** [Only numbers pass now](clang-counts-padded-keys-as-many.md), so an array that is too deep is refused.

**Test.** `test_the_c_calls_take_only_plain_keys`.
