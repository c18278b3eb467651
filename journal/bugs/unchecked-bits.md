# Only ECC guards a server's pointers, placements and leases

**Left by** the [checks for flipped bits](../flipped-bits.md), which cover what is kept for each page. A flip elsewhere can end the process, or give a wrong answer.

**The argument** for putting it outside the fault model. A check runs in the same memory as what it checks, and a bit can flip after it, or in the check's own code. So software can shrink the exposed
bytes, and never reach none. The pool assumes ECC memory, and ends a process on any mismatch that it cannot undo. That is a crash, which loses nothing.

**Challenge,** by someone who did not write that. It holds for code, stacks, placements and leases: a lease that is checked and then flips is the same as one that was granted longer.
But "ends on any mismatch" was not the strongest default where the pointers are most, which is the index, with three for each 512 pages.

| A flipped pointer leads to | Before | Now |
|---|---|---|
| Unmapped memory | The process ends | The same |
| Another chunk's entries | Each entry is checked against its stamp, and healed | The same |
| Another chunk, or zeros | **Its bitmap fitted its own checksum, or was made anew from no entries. A written page read as zeros** | The process ends, and the next one builds the index from the stamps |

**Safe default.** Each chunk has a tag of its number, in four bytes that were padding. A look-up compares it, which takes one hash of a word and was not timed.

**Tests.** `FlippedBits.APointerThatLeadsToAnotherChunkOrToZerosEndsTheProcess`, which failed before, `FlippedBits.APointerThatLeadsToOtherEntriesGivesNoOtherPage` and
`FlippedBits.MoreThanTheParityRestoresEndTheProcess`.

**What is left to ECC** can still be wrong in silence: a pointer inside the tree of chunks that leads to another of its nodes, a placement, a lease. No test can pin those, and the promises do not cover them.
