# A stalled server shuts healthy pages behind an agent (open)

**Found by** a tester of the clients and connectors, on real processes.

**How it shows.** No directory leads, and one of six servers stops. One proxied client's writes wait for it. Another's reads of pages with neither replica there got `retry` 44 to 49 times in 10 s. With no agent none failed.

**Cause.** An attempt holds a place in the windows of both its servers, and is a slow sample for both when it ends unanswered. Release 0.6.0 has no such windows and fails too, probably since each link's allowance fills likewise.

**Test.** `make open-bugs BUGS=stalled-server-shuts-healthy-pages`.
