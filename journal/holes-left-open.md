# Four holes that were examined and left open

All of this is by reading. None of the ideas was built.

| Hole | Idea | Why not |
|---|---|---|
| nbdkit 1.32 can abort when a client hangs up | Serve each connection's requests one at a time | Every read would wait behind a write that waits, for up to a minute. The abort loses no confirmed write |
| [A cancelled thread waits for ever](bugs/cancel-in-flush.md) if it holds a lock that its completions take | Stop waiting after a time, or skip the completions | One may have begun, and be waiting for that lock. It would then go on with a stack that is gone, which was the older and worse bug |
| [libc ends a thread](bugs/python-out-of-memory-aborts.md) with no memory at its first call | Try an allocation first | Another thread can take that memory before libc asks, and an exception would need the very state that is missing |
| [A damaged etcd leader's database](etcd-second-opinion.md) reaches a member that is far behind, and the two then agree | Count that member only once a third agrees | With the third down, a sound pair would never lead again. It also needs a lasting mark on the member, which directories can read |
| | Have the front refuse snapshots, so that only the guard's checked rejoin copies a database | With the third down, the pair would never have a quorum |
| | Refuse a snapshot only while the third answers and differs from the leader | **Left to try.** The front must then parse what it passes on |
