# A removed directory came back, and ousted its successor

**Found by** an independent test of the operator's tools. After `directories remove d0` and `directories add`, the old machine booted. The two members removed each other 15 times in 30 s.

**Cause.** The newcomer got the lowest free name, d0, and so the bar on that name was lifted.

**Fix.** A removed name is never given again. Barring an address as well was rejected: 0.4.0 recorded none, and its members look only for their name.

**Cost and limits.** Names have gaps. A name that 0.4.0 has already given again stays unbarred until that directory is removed in its turn.

**Test.** `Voters.OneThatIsRemovedStaysOutAfterAnotherIsAdded`.
