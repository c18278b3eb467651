# A job that missed a growth could never save once etcd was lost

**Found by** a tester of the operator's tools, on real processes. [The earlier entry](cut-off-growth-blocks-a-save.md) took it for an outage.

**How it showed.** A job was suspended while its directory restarted and its region grew. etcd was then restored from a backup, and the directory halted. The job read and wrote on, but each save gave `unavailable`.

**Cause.** The shards named the larger size, but only a directory could say where the new pages were.

**Fix.** With no directory, a read within the size that a scan has named asks the shards in turn, and the next page of that run goes straight to the one that answered. The client does not take the size as the region's.
The growth may yet be taken back, and a write there would be lost, so writes still wait for a directory.

**Tests.** `MissedGrowth.*`.

**Cost.** One comparison for each read's answer and each mapping. The first page of each new run asks half of the shards, on average. If the directory returns and takes the growth back, that checkpoint has unwritten pages past the region's end.

**What remains.** A program whose agent missed the growth, and a growth whose pages were only partly placed when the directory went.
