# The leader aborts as it gathers an extent whose pieces differ only in their fallbacks

**Taken out again.** The fallback gave a wrong answer and ended a leader. Both were mended, but it has not passed 300,000 seeds since. Its fields keep their places.

**Found by** the simulator: seed 2663 at commit 59677312, built with Clang, ends with `extent … cannot move`.

**Cause.** `Tidier` took any idle piece that cannot fold for one with other holders, and moved its backup to the shard that had it already.

**Fix.** It leaves a piece whose holders are at home.

**Test.** Only that seed.
