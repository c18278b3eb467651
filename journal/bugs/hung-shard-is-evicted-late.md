# A shard that hung alone was evicted after 3 s

**Found by** the review of the first cure of [the collapse at the ports](../overload-at-the-ports.md), and by a tester on real processes, who stopped one thread of a pool of 65 shards. With 60 it took 0.55 s.

**Cause.** A partner counted as heard when its server was, and a write that waited was no question.

**Fix.** A `Pong` names the sender's hung siblings, which must then speak for themselves. A write or a request for a grant that waits counts as an answer owed. The tester's case now takes 0.56 s.

**Tests.** `RestingLinks.{NameASibling…, AskForThoseNames…, ShowAShardThatHangsAlone, ShowACutLinkForWrites…}`.

**Cost.** Each pair of busy servers exchanges up to 13 more pings a second. A server of release 0.6.0 names nobody, so during an upgrade its hung shard takes up to 4 s.
