# Refused writes starve reads

**Found by** the testers of the agent and the block device.

**Seen.** One of two servers is killed, so writes wait. On a link of 1 Gbit/s, one waiting batch then failed 79% to 100% of another guest's reads, and nbdkit answered no read in 12 s.

**Cause.** [A repeated call kept its place in line](repeated-calls-lose-their-place.md), even once the shard had refused it. So refused writes circled at the front, and used the whole allowance.
A write that the shard put aside and never answered did the same, through the call that repeated it.

**Fix.** A place is spent once the shard has refused the attempt, or has answered anything that was sent later (`LinkAllowance::has_passed`). A call that ran out of time in line, or at a stalled shard, still keeps it.
Now none of 563 reads fails, and nbdkit's longest wait is 0.06 s.

**Cost.** An attempt that is refused for load goes to the back. That step had cut the share of accesses over 250 ms in `guests_ride_out_pauses` from at most 0.19% to 0.04%, against a limit of 1%.

**Tests.** `Sharing.*HasSpentItsTurn` and `Overload.*HasSpentItsPlace`.
