# A withdrawn key kept its open links

**Found** in the manual, which stated it as a limit, when the known bugs were listed.

**Cause.** A key was checked only in the handshake. Directories, etcd and agents take new keys by a restart, which ends their links. A server reloads its keys, and kept its links.

**Fix.** A link remembers the fingerprint of the key that it proved. A reload breaks each link, accepted or dialled, whose key has gone. A peer that has the new key too just dials again.

| Option | Verdict, by reasoning |
|---|---|
| Prove the new key on the open link | Released programs do not know such a message |
| Close them all in one turn | With thousands of links a shard could miss its heartbeats |
| Close one every 200 µs, as broken and not as denied | Chosen |

**Cost.** One more HMAC in each handshake. At `keys finish`, the links that were opened before `switch` are dialled again. A shard with 10,000 such links takes 2 s to close the last.
With four servers reloaded at once under 200 clients of 0.4.0, on three busy cores, no access failed. The longest took 283 and 379 ms in two runs, against 8 and 61 ms with no reload.
At 20,000 accesses a second instead of 3,000, with no such control, it took up to 7.4 s.

**Tests.** `Authentication.AWithdrawnKeyLosesItsLinksAndNoOtherDoes`. `Keys.AreAllReplacedWithNoFailedAccess` still passes.
