# The time to build and to simulate

`make` took 29 CPU-minutes, a quarter of an hour on two cores. A source of 25 lines took 9 s, because 234 of 284 sources include a B-tree
and 209 the codec, and each makes their templates again. The aim was 12. Figures are single runs on a busy machine of 32 cores.

## Compiling

| Option | Result |
|---|---|
| Groups of up to 18 sources, in every build | **9.8 CPU-minutes.** Chosen |
| A precompiled header, or less optimisation | 6% to 16%, [when CI was laid out](ci.md) |
| Taking the B-tree and the codec out of headers | Not built. Fifty headers hold a B-tree by value, so each would need a pointer on a hot path, and a group parses them only once |

Sanitized builds had groups already: each source went into the first that had room. A new file then moved one source of every later group, and ccache
missed them all. Now the sorted list is cut at the path of its middle third that has the least hash, until no part is too long. A new file moves
a cut only if it has that hash, or pushes it out of the third. One group for each folder would be as steady, but the simulator alone has a dozen small folders.

We took it that ccache served groups from one clone to another. It missed every group with a `POOL_CHECK`: CMake includes sources by their full paths,
which end up in `__FILE__`. `-fmacro-prefix-map` mends that.

Groups have costs:

- An edit compiles about 20 s, not 6. `PAGEPOOL_ALONE` takes the files under edit out of their groups.
- A source can lean on its neighbour's include. `make lint SINCE=` parses each changed source alone, and planted bugs compile their neighbours alone.
- A private name can hide one from a header, as a command's `Pace` did. CMake keeps apart only the names that sources declare.
- GCC inlines otherwise, and warned of an uninitialised array in one test, wrongly.
- A planted bug would compile its whole group. The group is taken apart instead, and the bugs in it share the true sources' objects.

`make check` took about 90 s for the untimed tests and 45 s for the timed ones on eight cores, and its lint takes 5 s of CPU for each changed source.

## The tuned simulator

A run of 300,000 seeds takes some ten CPU-hours, so `make sim-tuned` builds for this machine alone, with ThinLTO and a profile of 300 seeds.
Its two builds take 18 CPU-minutes. The digests of 100 seeds were those of a plain Clang build.

| Change | Result |
|---|---|
| `-O2`, `-march=native`, ThinLTO, the profile and mimalloc, together | 200 seeds took 26 s of CPU, and 31 s with Clang's `-O1`. They were not timed apart |
| tcmalloc for mimalloc | The allocator and the kernel fell from 13% of the samples to 8%. mimalloc walks through its pages, and waits for memory at each block, while tcmalloc hands back the block that was freed last |
| Huge pages for mimalloc | Worse: 17% |
| A profile that is kept in its file all along, since workers end with `_exit` | The file could not be merged. Workers now write theirs as they end |

We expected hot spots in the checks, and found none. By source file, with inlined code counted where it was written, the most are the queue of events at 6%,
the codec at 5%, and the choice of a copy's place at 4%, nearly all of that in a few seeds. Checksums take 7%, and are what is under test. So the simulator is as it was.
