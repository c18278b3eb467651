# Damaged pages hold up the repair of sound ones (open)

**Found by** the final check, in a profile that flips bits while servers return.

**How it showed.** A server lost its memory, and 40 pages of one run were damaged on its partner. Those rightly wait for `declare-dead`, but so did the second copies of 48 sound pages. With 8 damaged pages none waited. The sound pages could be read and written.

**Likely cause,** from `status` alone: each waiting page holds one of the shard's places for moves.

**Test.** `make open-bugs BUGS=damaged-pages-block-a-repair`.
