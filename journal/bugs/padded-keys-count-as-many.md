# A hash table took one key with padding for many

**Found by** reading the bindings, and then on a real pool. A hundred aligned NumPy records, added 20 times, became 1,962 keys.

**Cause.** Keys are compared as bytes, and padding holds whatever the memory held. Starting from `numpy.zeros` does not help, since a mask copies only the fields.

| Idea | Outcome |
|---|---|
| Clear the padding | Not built. C++20 has no portable way, and it costs a copy |
| Refuse such keys: `Invalid` in Python, and at compile time in C++ | Chosen. C has no types to check, so its header says so |

Python also took each byte of a `bytearray` for a key, and -1 in a column of amounts for the highest count. It now refuses both.

**Tests.** `test_keys_may_be_records_unless_they_have_padding` and `test_integers_mean_the_same_in_any_form_and_other_things_are_refused`, which failed before.

**In C,** the library gets a `const void*`. `struct {uint32_t a; uint8_t b;}` with stray padding and `struct {uint32_t a, b;}` can give it the very same
calls and bytes, and the first means one key where the second means many. So no rule in the library is right for both.

So the header must look at the type. With GCC, macros around the three calls find padding by `__builtin_clear_padding`, and the call gives `invalid`. They refuse, and do not clear,
so that no source counts differently by compiler. [A later rule](clang-counts-padded-keys-as-many.md) replaced them. A mask in the shape was not built: whoever knows to give it knows to fill the gap.

**Cost.** A program that cleared its padding itself, or whose keys have an incomplete type, must cast them to `const void*`.

**[What remains](untyped-padded-keys-count-as-many.md).** Clang has no such builtin for C. Keys behind a `void*` have no type, and a call with a comma between braces cannot be parted into its arguments.
