# After an etcd restore, an agent's idle thread joined the restored pool

**Found by** a tester of the agent, with two threads, etcd restored from a copy, and the old servers cut off and declared dead. A newcomer was taken as a guest. After
a restart of the agent, an old guest got `lost` for pages that the old servers still had.

**Cause.** A thread with no guests kept the place in history at which it had enrolled, so the restored directory did not disown it. It learned that history's layouts,
and a restart merges the layouts of all threads.

**Fix.** The threads share the latest place that any has seen, whenever the daemon looks at them and when it resumes. So a directory disowns them all.
A thread takes only a place under the leader that it last heard: any other could be of the restored history, and would hide that the thread must be disowned.

Disowning all once one is disowned was rejected. The idle thread may have joined by then, and the mark would have to be saved.

**A second form,** found by reading and fixed in 0.5.0. A thread that missed the last leader before the restore, or that a restart with more `--threads` added, still joined the restored pool.
A thread now gives the others' latest place beside its own, and a directory must have both.

That was also the only way found for the cache of sealed pages, whose key is a region's id, to hold two histories' pages. An agent that starts afresh makes a new cache, and a disowned guest gets no permit to read one.

**Left.** The threads share their places only when the daemon looks at them. An added thread that is disowned has no id, and so cannot serve the old guests that it is given.

**Cost.** One field in `Enrol`, which an older directory ignores.

**Test.** `SharedHistory.*`, for one thread's part, and `Lives.SoIsANewThreadOfAnAgentWhoseOtherThreadsKnowMore`. The daemon's part was checked only with the tester's script.
