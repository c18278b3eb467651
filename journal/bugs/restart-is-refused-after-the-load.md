# A restart is refused after the load has ended (open)

**Found by** one run on a machine that was short of CPU.

**How it shows.** Half a second after a load that filled the ports, `restart` says that a partner is too busy.

**Cause.** A server counts as busy while 8 of its last 32 reports waited in a queue, and its share of busy time only halves with each sample.

**Test.** `make open-bugs BUGS=restart-is-refused-after-the-load`.
