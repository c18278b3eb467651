# A standby brought back a withdrawn key

**Found by** a tester who read the code behind the guards' promises.

**How it showed.** A directory machine was off through a rotation of the host key. It came back as a sound standby, and once it led, the current key was denied and the withdrawn one dropped a region.

**Cause.** Keys were only in each process's file, and nothing compared a standby's.

**Fix.** `keys finish` asks every directory, the check names one that differs, and [the log remembers withdrawn keys](../withdrawn-keys.md), so that it does not lead.

**Tests.** `WithdrawnKeys.*`, and `Keys.WhoeverStillAcceptsAWithdrawnOneIsNamedAndDoesNotLead`.
