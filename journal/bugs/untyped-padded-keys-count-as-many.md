# Padded keys of no known type count as many (open)

**Found by** the author of [the fix that leaves it](padded-keys-count-as-many.md).

The check for padding needs GCC and the key's type.

**Test.** `make open-bugs BUGS=untyped-padded-keys-count-as-many`.
