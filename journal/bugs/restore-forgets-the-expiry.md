# A restored region never expired

**Found by** a review of 0891cfe. A job that had been restored once and then died kept its memory for good.

**Cause.** The manifest did not record the expiry.

**Fix.** It records the time that was left, in format 2, which is written only then. A date would end a region as soon as an old checkpoint was restored.
The directory sets the expiry in the step that opens the region. With a separate call, a slow part could have shortened an expiry that the job had already extended.
A file of its own would have spared the new format, but a wrong expiry destroys data, so it would have needed its own checksum and second copy.

A save with no directory records none. The last one known might since have been lifted.

**Tests.** `Manifests.ARestoredRegionHasTheTimeThatWasLeftAndOnlyThatNeedsFormat2`, `Manifests.OneOfFormat2StillRestores`.
