# Padded keys of no known type count as many (open)

**Found by** the author of [the fix that leaves it](padded-keys-count-as-many.md).

The check for padding needs GCC and the key's type.

**No fix is possible** through a `void*`. A padded key with stray bytes, and whole keys that differ in those bytes, give the library the same calls and the same memory.
One program means one key and the other many, so any rule miscounts or refuses a correct program. Clang has the type, but no builtin that finds padding in C.

**Test.** `make open-bugs BUGS=untyped-padded-keys-count-as-many`.
