# The library read past an older C++ program's `Options`

**Found by** a tester of upgrades, on ad3050a2. A program built with 0.3.0 took over a name, and its predecessor's write still landed.

**Cause.** `Options` gained `job` in 0.4.0, and no version changed. The library took the program's next 32 bytes for the job.

**Fix.** The constructor of `Client` has the symbol version `PAGEPOOL_0.5`, so the loader refuses a program that asks for the old one.

| Option | Why not |
|---|---|
| Refuse only 0.3.0's programs | They import the same symbols as 0.4.0's |
| Let the old symbol ignore `job` | A program of 0.4.0 that sets it would silently not fence |
| Guess from the bytes | The tester's program had a sound string there |
| Raise the soname | It would also stop programs in C, and those that use only tables, which were never at risk |

**Cost.** A C++ program of 0.4.0 that makes a `Client` must be linked again. Its source needs no change.

**Test.** `make upgrade` compares the public types, functions and exported symbols with the last release's, and requires that comparison to find `Options` changed since 0.3.0.
