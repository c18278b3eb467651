# `stop` trusted a container's overlay on a `nobarrier` mount

**Found by** a tester of [the fix for such mounts](stop-trusts-storage-that-it-never-asked.md), on real processes. The cut itself was not played.

**How it showed.** Each `--park-dir` was an overlay whose upper folder was out of sight, on ext4 with `nobarrier`. `stop` gave its all-clear.

**Cause.** Such an overlay is judged by every device that is large enough, and those were asked only whether they lie in memory.

**Fix.** Each must also write through, or hold XFS, which always flushes, or an ext4 that says `barrier` in `/proc/fs`.

**Test.** `Layers.AreADiskOnlyIfTheyCanBeFollowedToOne`.

**Cost.** On a host with a large btrfs, a container must park on a volume, or vouch for its folder.
