# Every local user could read a checkpoint, and a colleague's old one stayed on the disk

**Found by** a review of 0891cfe.

**Cause.** Files and subfolders took their modes from the umask alone. The usual one, 022, lets everybody read the pages. It also keeps a colleague from
moving the old subfolder away, and that failure was ignored.

**Fix.** The folder says who shares it. Others get nothing. Its group gets what it has on the folder, if that has the setgid bit or is writable by the saver's own group.
Merely dropping the bits for others would not do, since on some machines every user has the same group.
The command names any old subfolder that is left, such as one that 0.3.0 made. A program's call at first did not: its result has no room for that, and to throw would call a good save a failure.
Since 0.5.0 the library itself warns on stderr, for both.

**Tests.** `SharedFolders.OnlyAGroupThatTheFolderIsForMayReadOrRemoveACheckpoint`, `SharedFolders.ASaveNamesAnOldCheckpointThatItCannotRemove`.
