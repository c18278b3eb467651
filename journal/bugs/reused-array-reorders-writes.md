# A copied rest loses its order if its array is used again (open)

**Found by** the tester of the fixes to clients. Writes of 1 to 17 were all `ok`, and left 16.

**Cause,** by reading. `Rests` is keyed by address, and `pass` erases what another batch covers.

**A fix to try.** Keep a displaced rest under its name, or refuse a copy whose name is unknown.
