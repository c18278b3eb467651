# Servers with their memory are kept waiting (open)

**Found by** the tester of the fixes to servers and zones. At level 3, two killed partners wait until `pagepool upgrade`. At any level, after one start without its memory, a server gets in only at its old port. Both are advised to use `declare-dead`, which is refused.

**Cause,** by reading. At level 3, `left_behind` dooms copies that `note_offer` counts as on offer. The waiting process takes the server's record, so `is_in_place_of` no longer knows the shards that the next one offers.

**A fix to try.** Name `upgrade` in the advice, and match offers against every earlier process.
