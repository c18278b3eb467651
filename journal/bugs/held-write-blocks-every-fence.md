# One held write stops every fence (open)

**Found by** the tester of the operator's tools. A bit flips on a page's primary, and its backup dies under a small write, which is then held. Once the writer has
left, `pagepool fence` of an unrelated task does not return, and `take_over_name` gives `unavailable`. That lasts until the dead server is restarted or, by the
code, declared dead. Nothing is lost. 0.2.0 holds no writes, and passes.

**Cause.** `Membership::report` holds its settled index back while any retired client has an unfinished write, and every fence goes by that index. This was a
[known cost](drop-blocked-by-a-gone-writer.md) in a pool with no room for a second copy. Held writes bring it to pools with room.

**Not fixed, and no fix was tried.** A report could list the retired clients that have unfinished writes, so that other fences go by `followed`. The leader would have
to map ids that it has erased to fences and names. That changes the fence's safety rule, and needs its model and the simulator's seeds.

**Case.** `tests/open_bugs/cases/held_write_blocks_every_fence.py`.
