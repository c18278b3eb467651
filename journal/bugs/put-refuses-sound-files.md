# `put` refuses sound files (open)

**Found by** the tester of the fixes. A file from `get` that was edited through a shared mapping on a tmpfs was called damaged. One that was written anew and shorter, as by `get r - --size 1MiB > f`, was called cut. Each message names a way round. Release 0.4.0 takes both.

**Cause.** [The check for cut files](put-takes-a-cut-file.md), `RawStamp::check`, trusts the time of change and the first page. A mapping on a tmpfs need not change that time, and `O_TRUNC` keeps the stamp.

**Fix.** None was tried, and no test shows it yet. The check stays, since a refusal is better than wrong data.
