# A read fills a copy that was passed on (open)

**Found by** the author of [the fix that leaves it](masked-read-fills-a-copy.md).

A temporary array is not recognized in Python 3.10, or behind the program's own function.

**No fix is possible** behind a function. `fill(out[mask])` is a mistake if `fill` only reads into its parameter, and correct if it then sums it. Up to the end of the read the two make
the same calls with the same objects, so a refusal stops both. Only later code tells them apart, and NumPy does not say whether an array was looked at.

**Test.** `make open-bugs BUGS=passed-on-copy-is-filled`.
