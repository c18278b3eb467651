# The cache keeps almost nothing at a stride of 128 (open)

**Found by** the independent check of a7e4860. Its case is in `tests/open_bugs`.

**Cause,** by reading. A page's set is its number modulo the number of sets, which is 128 × 127 at 256 MiB.

**Draft.** 28fd3f1, which is in the history and not in the tree, gives each page a hashed spare set. It was never compiled.
