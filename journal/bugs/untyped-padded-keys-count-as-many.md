# Padded keys of no known type count as many

**Found by** the author of [the fix that leaves it](padded-keys-count-as-many.md). Its check needed GCC, C and the key's type.

**Fixed for C++.** A caller of the C header gets a `static_assert`, with either compiler. Macros route the three calls through a converting constructor. Overloads were rejected, since they make `&pagepool_writer_add` ambiguous.
A struct with floats is refused too, since the compiler cannot tell it from one with gaps, and needs a cast.

**Behind a `void*` it is outside the fault model: a key is its bytes.** Take two C programs that pass a `const void*` to eight bytes. One means `struct {uint32_t a; uint8_t b;}` and leaves three bytes to chance. The other means
`struct {uint32_t a, b;}`, and its second field happens to hold those same bytes. The library gets the same calls and the same memory from both. The first means one key and the second many, so any rule miscounts
one of them, or refuses a correct program.

| Way round | Why not |
|---|---|
| A mask in the shape | Whoever knows to give it knows to fill the gap |
| Guess from the data, as by bytes that look random | K-mers and hashes look just so |
| Check C under Clang | It has the type, but no builtin that finds padding in C |
| Check a compound literal under GCC | Its commas part a macro's arguments, so the keys cannot be picked out |
| Take `void*` out of the C calls | Every caller would cast to bytes instead, and the callers that are checked today would no longer be |

The Clang and literal rows are limits of a header, not of all software: a compiler's plugin could see those types. The library cannot.

**The safe default** is to refuse wherever the type can be seen: Python, both headers in C++, and C with GCC. The manual says what a program must provide elsewhere.

**Tests.** `tests/interfaces/test_key_types.py`.

## The challenge

A model that had not written the argument tried to refute it. It holds for a `void*`, and for stray bytes that no type shows, such as those after a string's end.

It fails wherever the call has the type. In C, Clang's `__builtin_classify_type` tells a struct from an integer, so the header can refuse one that it cannot check. With `__builtin_dump_struct`, a macro even found the three
bytes of padding in the struct above: they are those whose change does not alter the dump. So [those cases are now refused](clang-counts-padded-keys-as-many.md).
