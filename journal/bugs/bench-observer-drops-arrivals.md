# The slice counted failed accesses that the pool never saw

**Found by** [tracing the slice's tail](../what-sets-p99.md). Three of twelve runs counted 1,100 to 5,400 failed accesses, and the output gave only the sum over 19 or more generators.

**Cause.** The generator drops an arrival whose client has 1,024 accesses unfinished. `--guests 2` was meant to thin the crowd, but it also cut the observer to two clients, which then had room for 0.18 s of its 11,232 arrivals a second.
And the tracer stalled the observer: it touched all of its log at a thread's first turn, after the clock had started. That is slow where a virtual machine has not used the memory yet, which is why only first runs failed.

**How we know.** The traced build, 251d53bc, ran again on a new machine with a log of 500 MB. Its generator was 1.3 s late before the event, though that run dropped nothing. So the stall was forced, under the observer's load, on four busy cores.

| Stopped | Failed with 2 clients | With 64 |
|---|---|---|
| Nothing | 0 | 0 |
| The generator, for 0.5 s | 0 | 0 |
| The generator, for 1.3 s | 7,500, all dropped. Every access that was sent succeeded at its first try | 0 |
| Its agent, for 0.5 s | 3,687, all dropped | 0 |

The three runs' records are gone, so this is an inference. The other loads fit badly: the direct clients have room for 4.4 s of arrivals, and the crowd's guests for 100 s.

**Wrong guess.** We had suspected the crowd, while the pool was being filled.

**Fix.** The observer has 64 clients in every shape, as a real machine does. A benchmark now prints which load failed, when, how many arrivals it dropped and how late it was.
Holding an arrival until there is room was the other option. It would turn the open loop into a closed one in just the overloads that it is there to show.
