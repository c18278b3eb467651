# `stop` gave the all-clear on storage that did not outlast the cut

**Found by** a tester who read the code behind the disks' promises, and showed the first three on real processes. The last two came from reading.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| etcd's data lay on a tmpfs. The cut left sound files and no table | Only servers were asked | Each member judges its folder as it starts, and says so among its client addresses, which etcd publishes. `stop` reads them before it begins and before its all-clear | `ParkedPool.IsNotStoppedWhileItsTableLiesInMemory` |
| Two servers without their disks stalled as the stop began, and parked in memory | Only members were asked, and only then | A server looks before and after it parks | `ParkedMemory.NeverCountsAsParkedOnATmpfs` |
| ext4 with `nobarrier` left the files in the disk's cache | Options were read only of mounts with no device | Refused unless the device writes through. So are `null_blk` and `scsi_debug`, which were not tried | `Layers.AreNoDiskIfTheyNeverFlushItsCacheUnlessAnOperatorVouches` |
| Lustre would be refused | Its device number has a major, so its type was never read | The type comes first | `Layers.AreADiskOnLustreWhateverItsDeviceNumber`, with a made-up table of mounts |
| ZFS, and containers without `/sys`, could not be stopped at all | They cannot be traced | A file in the folder vouches for it. Unlike an option, it is not there when the disk is not mounted | The same as for `nobarrier` |

To refuse such a folder in `pagepool etcd` itself was simpler, but a pool that is never stopped does well with etcd in memory, and local pools use that.

**Cost.** `stop` waits for two surveys of the directories, of up to a second each. A server that has no disk holds the stop until one is mounted or the stop is cancelled. A member of 0.6.0 says nothing, and passes.
