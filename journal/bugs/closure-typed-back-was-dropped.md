# A closure that was typed back into an export was dropped

**What.** A road was exported closed, edited to open, and later edited to closed again. It showed as settled open in both networks.

**Found by** a model acting as a tester, with `entente import`.

**Cause.** The row was then as it had been exported, so the import only withdrew the edit. That brought back nothing, since the exported closure had ended meanwhile.

**Fix.** A more cautious row from before the loader's edit becomes the loader's own report, of [no known age](old-sheet-ended-a-newer-closure.md). It is home-only if the row is, and a shared edit is then withdrawn as well. A row from after the edit is still somebody else's word.

**Test.** `TestNoLoadedExportDropsAClosure`, "typed back after its report has ended".

**Cost.** An old export that is loaded with `--as-of` gives its loader's weight to the more cautious rows that they had edited.
