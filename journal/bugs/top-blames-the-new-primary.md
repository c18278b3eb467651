# `top` blames the new primary (open)

**Found by** [a test that failed in CI](top-test-throttles-its-server.md).

**How it shows.** One of four servers stops, and is evicted. `top` gives the waits for it to the other three.

**Cause.** The directory charges a sampled wait to the server that is primary when the client's report arrives. Each sample would have to name its server.

**Test.** `make open-bugs BUGS=top-blames-the-new-primary`.
