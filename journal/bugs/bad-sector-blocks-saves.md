# A bad sector failed every later save

**Found by** the tester of the operator's tools, with strace's injection of `EIO` on one file.

**Cause.** A save forgave only wrong bytes. An error from the disk ended it, so the file was never replaced.

**Fix.** A file of pages that cannot be read back, for any reason, is saved again. A manifest that cannot be read gives way
to `--replace`, which the error now names. Without that it stays, since the fault may pass and the checkpoint may be another job's.

Calling `EIO` `corrupt` in the reader was not chosen: a restore would then drop its region for a passing fault of a mount.

**Cost.** None.

**Test.** `Interruptions.AFileWithABadSectorIsSavedAgain` and `AManifestWithABadSectorIsReplacedOnlyOnPurpose`.
