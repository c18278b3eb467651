# A read fills a copy that was passed on (no bug)

**Found by** the author of [the fix that leaves it](masked-read-fills-a-copy.md).

A temporary array is not recognized in Python 3.10, or behind the program's own function.

**No fix is possible** behind a function. `fill(out[mask])` is a mistake if `fill` only reads into its parameter, and correct if it then sums it. Up to the end of the read the two make
the same calls with the same objects, so a refusal stops both. Only later code tells them apart, and NumPy does not say whether an array was looked at.

**Verdict: nothing is lost or wrong.** NumPy makes the copy before the call, and the library fills the array that it is given with the right bytes. A second reader tried to refute that.

| Objection | Answer |
|---|---|
| Other libraries refuse it | `BytesIO.readinto(out[mask])` and `numpy.add(..., out=out[mask])` succeed too, and leave `out` empty |
| The library makes a copy of its own, and drops it | It copies a strided view, and writes that back after each run. `out[mask]` is no view, and nothing leads from it to `out` |
| The manual promises a refusal | It did so only for plain calls from Python 3.11, and it now says what the guard cannot see |

So this is documented behaviour, and it has left the list. The guard stays as it is.
