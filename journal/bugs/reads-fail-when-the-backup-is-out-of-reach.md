# Reads failed for 550 ms when a client could not reach the backup

**Found by** three unit tests that the first cure of [the collapse at the ports](../overload-at-the-ports.md) broke, and by a tester on real processes.

**Cause.** A read through the backup was sent straight to the primary only after 550 ms, which is over five default timeouts.

**Fix.** It is sent after 25 ms again, but only for one backup's server in each lease, and until that is heard. One silence may be a cut, and more are a load.

**Tests.** The three tests, unchanged, and `AttestedRead.AfterABackupHasProvedOnlyLate…`.

**Cost.** If a client is cut from a second backup within 5 s, or has just met a late one, those reads wait for 550 ms.
