# A save deleted the last checkpoint for one that could not be restored

**Found by** the tester of the operator's tools, with silent disk faults. One read gave a wrong byte, once. The save succeeded, and its restore gave `corrupt`.

**Cause.** After the files were read back, the commit read each one's last header again, and put its checksum and last page in the manifest unchecked.
The manifests themselves were never read back, so two spoiled writes did the same harm.

**Fix.** The manifest takes those facts from the read that checked them. Both copies are read back before either is published.

**Tests.** `Interruptions.OneWrongReadCostsNoCheckpoint` and `Interruptions.ManifestsThatAreWrittenWronglyCostNoCheckpoint`.

**Cost.** Two small reads more, and two fewer for each file.
