# A save after a killed one leaves nothing that restores (open)

**Found by** the tester of the fixes to clients. A save was killed just after it published, and its first manifest went missing. A restore worked until the save was run again. In 1,900 saves with injected faults, 16 restores were refused and none was wrong.

**Cause,** by reading. `has_spare` in `Attempt::check_last` skips the attempt's own folder, so no note says which checkpoint is meant once the old commit folder is gone.

**A fix to try.** Count that folder once it has published names.
