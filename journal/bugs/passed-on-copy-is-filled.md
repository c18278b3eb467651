# A read fills a copy that was passed on (open)

**Found by** the author of [the fix that leaves it](masked-read-fills-a-copy.md).

A temporary array is not recognized in Python 3.10, or behind the program's own function.

**Test.** `make open-bugs BUGS=passed-on-copy-is-filled`.
