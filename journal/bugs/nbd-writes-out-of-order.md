# The manual promised an order that NBD does not have

**Found by** a tester of the block device. Of two writes to one page that were sent back to back, the first replaced the second in about one round of eight.

**Cause.** The manual said that writes take effect in the order in which nbdkit read them. Its threads read in turn and then race to the plugin, which sees only the
order of their calls. No release made that promise, and NBD gives no order to requests that are unanswered together.

**Fix.** The manual says so. A write that is sent after another's reply still follows it. No code changed, so there is no test.
