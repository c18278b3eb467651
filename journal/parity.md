# A parity of stamps and cells

## The problem

A memory file had only a digest, and a [search](flipped-bits.md#at-a-start) for the one bit that explains a wrong one. Testers showed that
[two bits can keep the digest](bugs/two-bits-keep-the-digest.md), and that [two](bugs/two-bits-cost-a-shard.md) or [even one](bugs/one-bit-in-a-label-or-sheet.md) can cost the shard.
Until the format level is raised, 0.4.0 must still open whatever this release writes.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A better hash for the digest | 0.4.0 would call every file damaged. It restores nothing |
| Check each page at a start | A restart would read all of the memory. It does nothing for versions and records |
| A stored checksum for each stamp | A block has 120 spare bytes for 508 stamps. It restores one bit at most |
| A parity in each block's label | It restores one stamp in every block, but each change touches another cold line, and the redo slot has no room for three of them |
| One parity of all stamps and one of all cells, in the root | Chosen. 3,584 bytes after the root's cells were unused |

## How it works

The exclusive or of all stamps says which bits have flipped, but not where. For that there are four **moments**: the sums of each stamp's CRC times the powers 0 to 3 of a hash of its place.
One damaged stamp makes their shortfalls a geometric series with that hash as its ratio, and two make them the sum of two. One pass with five multiplications a stamp finds the places.
The flipped bits are then shared out between them, and a way counts only if the moments and the old digest both fit.

The moments have no checksum of their own. Damage to a stamp moves at least three, so if two agree, it is the parity that is damaged.

The parity names the digest that it belongs to. After a change by 0.4.0 that is no longer the root's, so the file is judged as before and gets a new parity.
With the new bytes cleared, a file is bit for bit that of 0.4.0, which `Recovery.TheFormatIsThatOfVersion1` checks against the release's own sum.

Two first ideas were wrong, and were dropped on paper. Weighting the old hash would have been nearly free, but two flips within one cell can cancel in it too, where a CRC shows any three.
And giving two neighbouring stamps one weight, so that a line of the cache is one item, would have let just the tester's kind of pair cancel. They have their own weights, and different columns.

## Cost

The store's part of a primary's write, on 1 GiB and a machine whose load average was five times its cores. Best of seven, in two runs each.

| | Before | After |
|---|---|---|
| A small write: draft, patch, record, erasure | 1,653 and 1,722 ns | 2,036 and 2,056 ns |
| A whole page | 1,901 and 1,937 ns | 2,229 and 2,278 ns |
| A start | 17 ms | 22 ms |

A pool's rate was not measured again.

## Left

- Damage to three stamps or three cells since the last check, or to several bits in each of two, still [costs the shard's copy](bugs/three-bits-cost-a-shard.md).
- Two bits in the root's version look like a later format.
