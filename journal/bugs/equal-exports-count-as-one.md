# Exports of one size count as one (open)

**Found by** the author of the fix that leaves it.

**How it shows.** It has not been seen. `stop` adds up the needs of servers whose separate exports have the same size, and may refuse although each fits.

**Cause.** Nothing that a server can see tells one export from two, so the safe reading is taken.

**Test.** None yet.
