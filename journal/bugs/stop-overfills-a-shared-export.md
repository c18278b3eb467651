# A stop that could not fit a shared export left the pool down

**Found by** a tester who read the code behind the disks' promises, and showed it on real processes.

**How it showed.** Four servers with 64 MiB each mounted one export of 200 MB that cannot reserve room, as NFS before 4.2 cannot. `stop` took the pool out of service, and waited for ever.

**Cause.** A disk's name came from the machine's boot and the mount's device number, so each server counted the export's room as its own.

**Fix.** A network or FUSE mount is named by its size alone. Different folders of one export share nothing else that a client can see. To reserve by writing zeros would double the time of a stop, and compression defeats it.

**Test.** `Layers.OfOneExportAreOneDisk`.

**Cost.** Separate exports of exactly one size that cannot reserve count as one, so a stop that would fit may be refused.
