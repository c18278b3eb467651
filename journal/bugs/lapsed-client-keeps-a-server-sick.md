# An idle client with no lease keeps a recovered server sick (open)

**Found by** a tester of the fixes to servers. The server was sick because the only client's machine could not reach it. That client's lease lapsed, all faults ended, and 45 s later the server was still sick. Release 0.2.0 does the same.

**Likely cause,** not traced. The leader asks the lapsed client to probe, which has no link to probe on.

**Test.** The case of this name in `tests/open_bugs`.
