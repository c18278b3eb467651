# A move to a throttled server is reported as refused (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** Eight moves of eight exited with 1 and said that the server holds the page's backup, which was not so when they were asked.

**Cause.** `relieve_throttled` swaps the page back as soon as the move is published, although pages that were moved by hand are to be left alone. The command repeats its order until it sees the primary there, and is then refused.

**Test.** `make open-bugs BUGS=move-to-a-throttled-server-misreports`.
