# One flipped bit beside a page gave wrong answers

Found by the tester of damaged memory, who flipped single bits in running servers.

| The bit was in | What happened |
|---|---|
| A stamp's version | A backup acknowledged writes that it skipped, so an old page came back. A stale `write_if` succeeded |
| A stamp's epoch | The primary aborted at the next write |
| A free stamp | Its next use left the digest wrong for good, and the next start wiped the shard |
| A chunk's bitmap | The page read as zeros |
| A write record | An addition landed twice |

Reading found more of the kind. A bit in a chunk's number hid 512 pages. One in an entry, or in a list of free frames, made a write or an erasure hit another page. One in a client's
highest number hid its records.

Only a page's bytes had a checksum while the shard ran. Each of these is now checked when it is used, and put right: see [the design](../flipped-bits.md), which has the costs.

Tests: `FlippedBits.*`.
