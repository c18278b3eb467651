# An old copy of a server's memory gave old pages

**Found by** a test of real processes. It copied a paused server's files, let it take more writes, killed every server, and put the copy back. 5,440 pages read old, although the partners had the new ones.

**Cause.** A file counted as old only if it lacked a later id. This one had the current id, and a merge trusts the survivor alone.

| Option | Verdict |
|---|---|
| Store the file's inode or time | A copy over the file keeps the inode. A wrong verdict from a clock would destroy good pages |
| Merge from the former replica too | Exact when that is back in time, and no help otherwise. It changes the rules of every merge. Not built |
| Count heartbeats in the file, and compare with what the leader heard | Chosen. It never condemns a current file, and costs three bytes in a report |

**Fix.** The count is stored before it is reported, and the eviction commits it, so a later leader knows it too.

**What was left,** and is [now fixed](live-copy-of-a-memory-file.md). The copy passed if the evicting leader heard no later heartbeat: the copy is from the server's last heartbeat or two, or the leader died together with the servers.
