# The directory's log holds changes, not decisions

**Problem.** The first plan was a replicated state machine in which evicting a server is one small commit,
however many entries it changes. That means logging the decision ("evict s0") and having every standby work out
the new placements itself. The placements then depend on the chooser, so a standby of another version would reach
another table from the same log, in silence, during exactly the rolling upgrade that operators are told is safe.
The chooser also wants to know who is in touch, which only the leader does.

**Options.**

| Option | An eviction costs | Verdict |
|---|---|---|
| Log decisions | One record | Not built: it freezes the planner into the stored format |
| One etcd key for each run | About 1,200 puts, so ten transactions at etcd's limit of 128 | Not built |
| Log plain changes, many to a value | 1,197 changes, 108,838 bytes, **one commit** | Chosen |

The last row was measured on the stage in `tests/directory` (real directory, in-memory store) with 64 servers of
four shards and a 40 TB region of 38,147 runs. It was the same at 320 servers and 200 TB, because it depends on
what one server holds. Creating the 40 TB region took 74 commits and 5.5 MB, snapshots included, and left 4.2 MB
in the store.

**What follows.** Any prefix of the log must be a valid table, since a commit is cut at 256 KiB and a leader may die
between two. So an eviction precedes its repairs, every verdict checks for evicted nodes itself, and a region gets
its name only with its last change. A new leader finishes the repairs and drops the half-made regions.

**Details that were not obvious.**
- A deposed leader that does not know it yet sees Joins from a term that it has never heard of, just as one on a
  restored etcd does. It therefore halts only after a further commit of its own has succeeded. Answers to operators
  wait for such a commit too, or an old leader could say "safe to switch off".
- The head's key sorts after the log's, so a standby gets both from one linearizable read.
- Log keys are kept for one snapshot longer than needed. Otherwise a busy leader would delete them between two polls
  of a standby, which would load the snapshot over and over.
- A snapshot is cut in memory at once and written 32 KiB a commit, riding with commits that happen anyway.
