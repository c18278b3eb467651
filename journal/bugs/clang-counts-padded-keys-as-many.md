# Padded keys of a known type still count as many in C

**Found by** the independent test of the writers' ledger, on real processes.

One key of `struct {uint32_t contig; uint8_t strand;}` became ten under Clang 22. So it did under GCC, when the amounts were a compound literal. RHEL 8's GCC 8 has no check either, by reading.

**Cause.** The header passes what it cannot check. [The argument](untyped-padded-keys-count-as-many.md#the-challenge) that no software can tell holds only behind a `void*`.

**Fix.** The default is turned round: a call compiles only if its keys are known to be plain bytes. In C those are numbers and arrays of them, under any compiler.
A struct goes through `PAGEPOOL_STRUCT_KEYS(keys, fields...)`, which checks that the fields named are numbers and fill it.

| Option | |
|---|---|
| Keep GCC's `__builtin_clear_padding`, and add Clang's `__builtin_dump_struct` | Two mechanisms that refuse only at run time. GCC's cannot see a pointer in a struct |
| Refuse every struct until it is cast | The cast checks nothing, so users of GCC would lose a check |
| Name the fields (chosen) | One mechanism, which finds [addresses](string-views-count-as-addresses.md) too |

The macros now name their first two arguments, so commas in the amounts do no harm. Keys that are a compound literal need parentheses, and the first error says so.
In strict C99, glibc replaces `_Static_assert` with a macro that drops the message, so the header puts the keyword back.

**Cost.** C programs with struct keys must name the fields once at each call. A program that was built with an older header and padded keys got `invalid`. It can no longer open a table, so only one that mixes old and new object files reaches that call, and crashes.

**Tests.** `tests/interfaces/test_key_types.py`, and `test_c_keys_count_alike_in_each_form`.
A model that had not written them found them as strict as those that they replaced, whose refusals at run time are now refusals to compile. It also found [two more kinds of key](string-views-count-as-addresses.md).
