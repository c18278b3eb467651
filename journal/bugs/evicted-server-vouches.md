# An evicted server kept a client's lease alive, and its old write replaced a successor's (open)

**Found by** the tester of the core, following a lead. A rack with one server and a client was cut off for 15 s. The server was evicted, and a successor wrote a page. When the rack came back, the client's waiting write gave `ok`.

**Cause.** The server did not know of its eviction, and went on renewing. The members said that they had no lease for the client, and it vouched for their links before the directory's news reached either.

**Why it is open.** [Its fix](../rules-that-wait.md) is written, and has yet to pass its simulator seeds.

**Test.** The case of this name in `tests/open_bugs`.
