# Stale memory is parked over a sound file (open)

**Found by** the tester of the fixes to `stop`. Two servers started during a stop with an earlier `--memory-dir`, and 5,120 of 32,768 pages were lost. A second `stop --yes` while two partners waited with old disks lost 1,408 of 8,192.

**Cause,** by reading. `step_shown_by` orders parking for any Join that inherits, without asking `has_old_memory`, and `park` deletes the file that is there.

**A fix to try.** Count such memory as emptied, and never replace a file that was not read.
