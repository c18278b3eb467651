# A queue that put its failures at its end never recovered (open)

**Found by** the tester of the fixes to `submit`, which caused it. After one stall of 0.1 s, a program that appended each failed request to its array got `retry` without end. No answer was wrong.

**Cause.** A call that is given more than its last rest now carries the batch on, so that each page keeps its order. The batch's failed pages are never cleared while it goes on growing, and they refuse their own reruns.
That fix stays, since the bug that it ended gave wrong answers.

**To try.** Let a failed page go when the request that failed is submitted again.

**Test.** The case of this name in `tests/open_bugs`.
