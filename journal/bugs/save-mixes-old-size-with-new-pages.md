# A checkpoint had a size and pages that never existed together

**Found by** a tester of growth, with no fault. As a save began, a job grew the region and noted the new size in an old page. The checkpoint had that page and the old size, and verified.

**Cause.** The save read the size before the sums, and at its commit compared only the sums, which unwritten pages do not change. `get` did the same.
`put` judged the file's room and the region's tail by the size at its start.

**Fix.** A save and `get` compare the size too, and give `conflict`. Sizes and versions only rise, so both then held at one moment. `put` asks for the size when it needs it.

**Tests.** `Growth.ASaveFailsIfTheSizeChangesThoughNoPageDoes` and `Growth.GetAndPutSeeAGrowthThatComesWhileTheyCopy`.

**Cost.** A growth during a save fails it, even if no page is written.
