# Numbered fields, and a format level for the pool

**Problem.** Release 0.1.0 laid out every message and stored value by position, and a link needed one exact version.
Any new field meant a new version, and a server of that version could not reach the others. So the rolling restart
that the docs called an upgrade would have lost every page.

**Options for the encoding.**

| Option | Verdict |
|---|---|
| libprotobuf and generated classes | Not built. Each message and record would be defined twice, with code to copy between the two, or the state machines would hold generated classes. Every program that uses the library would load a protobuf runtime too |
| Stay positional, and let every struct grow at its end | Not built. It needs a length before each nested struct, so it is a private format all the same, and it cannot leave out a field that is unset |
| protozero, driven by the structs' own fields | Chosen. It is header-only, and the wire format is a public one |

The same message, encoded and decoded once in each way. These are the best of seven loops, with g++ 12 at `-O2`, on a
busy AMD EPYC machine:

| Message | By position | Numbered |
|---|---|---|
| `Access` | 63 bytes, 13 ns | 40 bytes, 106 ns |
| `Renew` | 20 bytes, 2 ns | 14 bytes, 55 ns |
| `View` of 1,200 runs | 103,293 bytes, 38 µs | 48,000 bytes, 194 µs |

A write takes four messages, so page traffic stays positional. Control messages are few, and got smaller. The log
shrank too, which one test noticed: its eviction no longer took enough commits to be cut short by a new leader, and it
needed twice the runs.

**A field's number is its place.** Writing the numbers out would need a macro or a second list beside each struct,
which can disagree with it. With places, the danger is an innocent reordering. Golden bytes catch that only for the
fields that they set, and would need rewriting with every addition. Boost.PFR 1.81 has no field names, so a compiled
check cannot see two fields of one type change places. The check therefore reads the sources, and pins one fact a line.

**Absent means the default, not zero.** Protocol Buffers leaves out zeros. Here `RebalanceOrder::enabled` defaults to
true and `NodeProfile::shards` to 1, and a new field's natural "as before" need not be zero. The price is that a
default is part of the format, so it is pinned.

**The store refuses what messages skip.** Skipping an unknown stored field looks harmless, until that standby leads
and writes a snapshot without it. Keeping unknown bytes with each record would survive that, but the standby would
still act without knowing what they mean.

**Version 1 needs no conversion code.** Its structs are frozen in one file. They are read by position and written out
with numbers, which today's structs then read, because those only ever grow at the end.

**An operator raises the level.** Raising it as soon as the last old process has gone would close the way back at the
moment when a new release is least trusted. The leader also cannot see the standbys, which only read etcd, so the
command asks each directory through a handshake.

The level is in the log's head, which a starting directory reads before any change, so one that is too old can name the
level. To try a real raise, `make upgrade` was run once on a copy of the program that had levels 2 to 3, and the pool
reached level 3. On a copy with `Ping` renumbered, the same test failed at an old server's drain.

**Opening the old store was itself a trap.** A new directory that is started beside 0.1.0's servers would take over and
write version 2. The old directories would halt on that, the old servers could never join the new one, and no `get`
could reach their pages. An option to allow the takeover would make every honest upgrade of a store fail once. So the
directory waits instead, for as long as old programs dial it. Old servers that are paused or cut off for all of that
wait are not protected.
