# `restore` said "Restored" of a region with a corrupt page

**Found by** the tester of the operator's tools, who flipped a bit in both copies of a page of a restored table.

**Cause.** A restore that finds its work done compared only sums, which do not show damage.

**Fix.** It also reads its share of the region, and gives `exists` for a `corrupt` page. `corrupt` would have blamed the checkpoint.

**Cost.** A restore that is run again after it has succeeded reads the region once.

**Test.** The scenario `restored_page_goes_bad`.
