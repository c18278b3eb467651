# Damage to three stamps costs a shard's copy

**Left by** the [parity](../parity.md), which restores two stamps and two cells. With more damage the file offers nothing. If the partner's machine is lost too, all of the shard's pages are unavailable.

**The argument** for putting it outside the fault model. Any code has damage that it cannot undo. This takes three faults past ECC, and the loss of the other copy's machine as well.

**Challenge,** by someone who did not write that. It shows that some damage is beyond repair, and not that all the *other* pages must go with it. Could those be salvaged?

| Try | Why it fails |
|---|---|
| Serve each page that fits its checksum, which covers its key | A stamp that now looks free is a page that reads as zeros, and nothing says which. So every unwritten page would have to give an error |
| Accept that, and serve only those that fit | The checksum does not cover the version or the owner. A flipped owner can make a former copy's old page the present one, and a flipped version lets a stale `write_if` succeed |
| More moments in the parity | It moves the limit from two to three, for more work in every write |

So a salvage could give wrong answers, and the argument stands. Refusing is the strongest safe default. The file is kept as it is until the shard is admitted, so an expert can still read it.

**Tests.** `LeftMemory.IsKeptUnusedIfThreeStampsAreDamaged`, `LeftMemory.IsNotUsedIfMoreDamageKeepsTheDigest` and `AnyLeftMemory.IsUsedOnlyAsItWasLeft` at a start, and
`FlippedBits.MoreThanTheParityRestoresEndTheProcess` in a running shard.
