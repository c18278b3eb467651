# A drain's messages filled a slow port

**Found by** a tester of release 0.6.0, where it took the pool down. This is what [the first fix](../overload-at-the-ports.md) left.

**How it showed.** A server was drained behind ports that are short of packets. p99 of a light load was 70 ms to 1 s meanwhile.

**Cause.** The copies' budget counted pages. Every transfer dialled and asked at once, and a low pace made chunks of one page.

**Fix.** [Answers pace the messages that carry no page](../moves-behind-slow-ports.md). The bug's own case, of six servers and 200 clients, then had a p99 of 18 ms.

**Tests.** Seed 17 of `pagepool-sim-overload` has that case's limit of 100 ms, at a larger size. The mutant `overload/transfers-begin-at-once` takes it to 840 ms.
Also `tests/server/exchanges_test.cpp`, `Chunks.GrowAtALowPace…`, `DrainedMoves.OneRevocationCoversAllOfASparseShard` and `ManyPartners.HearOfTheirShare…`.
