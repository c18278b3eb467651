# Half-swept ranges crashed every directory in turn

**Found by** a tester who read the code of drops and growths in slices, and showed both crashes on real processes.

| How it showed | Cause |
|---|---|
| A region of 30,000 ranges was dropped during a drain, with no fault. The leader ended with SIGSEGV, and so did each standby that went on with the sweep | A slice ended inside an extent that was in pieces. The drain chose the piece that was left, and looked up its neighbour, which had gone |
| A client asked for a region's last page while a growth of 20 TiB was taken back. The leader aborted, as did the next | `locate` answered with the whole extent, which reached into the growth. The sweep had taken its front, so the layout had a gap |

**Fix.** The table says in one place which ranges are [in use](../ranges-in-use.md). Extents end where those do, and planners are offered no other range.
The same mistake let the news of layouts name a growth's pages, and let a drain move a half-made region.

**Tests.** `UnfinishedWork.*` and `TableInvariants.NoMoveBeginsInARegionThatIsBeingSwept`. The simulator catches `swept-region-stays-in-use` and `locate-reaches-into-a-growth`.

**Cost.** One look-up of the region for each range that a planner is offered.
