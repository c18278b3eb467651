# The check passed although a directory had missed `keys switch`

**Found by** the tester of the fixes to the operator's checks. It was a hole in [the fix before it](../withdrawn-keys.md).

**How it showed.** The check and `keys finish` passed, and the first etcd member that was restarted with the last files could not load the table from the one that was behind.

**Cause.** Keys were compared as sets, which `switch` leaves alone. But etcd presents the certificate of the key in use.

**Fix.** They are compared in order, so the key in use counts.

**Test.** `Keys.WhoeverStillAcceptsAWithdrawnOneIsNamedAndDoesNotLead`.
