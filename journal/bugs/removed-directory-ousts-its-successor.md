# A removed directory came back, and ousted its successor

**Found by** an independent test of the operator's tools. After `directories remove d0` and `directories add`, the old machine booted. The two members removed each other 15 times in 30 s.

**Cause.** The newcomer got the lowest free name, d0, and so the bar on that name was lifted.

**Fix.** A removed name is never given again. Barring an address as well was rejected: 0.4.0 recorded none, and its members look only for their name.

**The rest of its kind.** Two machines also share a name if 0.4.0 gave it again, or after the documented replacement at a new address. A guard took the name from any address.
Now a name passes to another address only with a new disk, or with the holder's own. The folder `used` marks a disk that was given up.

| Option | Verdict, by reasoning |
|---|---|
| Never take a name from another address | It ends the documented replacement |
| Not while the holder runs | The old machine takes it at the successor's next restart |
| Go by the disk and etcd's list of members | The same, since a member is not listed by name while it rejoins |
| That, and a key in etcd for the time of the rejoin | Chosen |

**Cost.** Names have gaps. A rejoin writes one key. A member that has lost its name comes back only once its `etcd_data` is emptied, as its log says.

**Left.** An old machine with an empty disk looks just like a replacement, and one that runs 0.4.0 knows none of this. Either takes the vote once, and the successor stays out.

**Tests.** `Voters.OneThatIsRemovedStaysOutAfterAnotherIsAdded` and `Voters.OneWhoseNameHasPassedOnStaysOutEvenWhileItsSuccessorRejoins`.
