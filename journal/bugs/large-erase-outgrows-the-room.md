# A large erasure outgrows a table's room (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** One call erases 4 million keys from a table of 100,000 with values of 32 bytes. The table then takes 257 MiB, where the manual allows 159.

**Cause.** `sort_by_partition` gives each erased key a whole value and a mask in the log, 41 bytes for 8, and `Stream::make_room` doubles the log until the batch fits.

**Test.** `make open-bugs BUGS=large-erase-outgrows-the-room`.
