# A server that hears nothing fails over late (open)

**Found by** a tester, with six servers of 12 shards, one of which dropped all that arrived. It was evicted after 1.9 s, seven times of seven. Release 0.6.0 took 0.45 s.

**Cause,** by reading. It gets no answer, so it asks each partner's server again and again, on another link each time. [Those pings pass for life](../upkeep-of-a-pair.md), so its partners ask nothing, and only `link_timeout` ends it.

**Not tried.** Counting only a `Pong` as life would double an idle port's pings. A better way may be to stop a server's questions and turns after two have gone unanswered, so that it falls silent.
