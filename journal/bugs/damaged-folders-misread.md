# Three kinds of damage to a checkpoint's folder were misread

**Found by** a reading of the restore. Each test below showed its case before the fix.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| With the manifest removed, a restore was refused, and an unrelated region's save deleted the checkpoint | A missing manifest meant that there was none | Its second copy counts, unless a killed commit shows that it was never published | `Manifests.AMissingOneCountsAsDamaged` |
| A part of a restore succeeded without its pages, so the region would never open | It skipped a block whose range had enough pages in the region, and took that range from a list with no checked CRC | The range must lie between those of the neighbouring blocks. Otherwise the block is read and checked | `DamagedRestores.*` |
| Missing files gave `conflict`, and the advice to try again | Any other subfolder passed for a newer checkpoint that the mount showed late | Only one that may have been published does | `Manifests.FilesThatAreMissingBesideAnUnfinishedSaveAreCorrupt` |

**Not chosen.** Reading every block that is skipped. A resumed restore would read the whole checkpoint again, and would fail for damage to pages that it had already restored.

**Cost.** A skipped block takes three reads of 4 KiB, where it took one. Removing the manifest no longer discards a checkpoint.
