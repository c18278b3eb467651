# A server with the last copies was shut out at another port

**Found by** the tester of the fixes to servers and zones. A killed server whose partner was lost waited for its own name.

| Cause | Fix | Test |
|---|---|---|
| A folder belonged to one port, since a stale one [had cost pages](left-folder-is-parked-over-the-sound-file.md) | With no folder and no parked file at its port, a server takes its latest free folder. [Vintages](../vintages.md) guard a file that is mounted late | `LeftMemory.MovesToAnotherPortOnlyForItsOwnServerAndOnlyIfItIsFree` |
| After one start without the memory, an offer was matched only against that empty process | It is matched against the earlier ones too | `LastCopies.AreTakenAtAnotherAddressAfterAStartWithoutThem` |

**Cost, and what is left.** A killed server needs its old `--shards` at a new port too. A parked file is still found only at its port.
