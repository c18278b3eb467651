# `put` refuses sound files (open)

**Found by** the tester of [the fix that causes it](put-takes-a-cut-file.md), in 2 of 2 runs. A file from `get` was edited through a shared mapping on a tmpfs, or written anew and shorter with the same first page. `put` gave `corrupt`.

**Cause.** `RawStamp::check` trusts the file's time and first page. Such an edit leaves the time as it was, and `O_TRUNC` keeps the attribute.

**Fix.** None was tried, and no test shows it yet. The check stays, since the old bug gave wrong data, and each refusal names a way round.
