# A stricter row that was put back eased its fact

**What.** An export's 5 t was edited to 20, and a crew then said 60: contested, 20. The loader loaded the row as 5 again, and the fact was settled at 60, in no queue.

**Found by** a model that tested the importer on the real programs.

**Cause.** [The guard for untouched rows](untouched-row-took-its-loaders-weight.md) withdrew the edit after any disagreement, even a laxer one.

**Fix.** A store tells a credible loader when all that contradicts its edit is less cautious. The row is then the loader's own report, as if nobody had spoken. To do nothing in place of withdrawing would have left a lax edit standing against a stricter report.

That was later [replaced by a doubt](../edits-and-doubts.md), and the loader is told nothing.

**Test.** `TestNoSheetHidesAStricterLimit`, "a row put back after a laxer report".

**Cost.** A credible loader learns one more bit of what others have said. A row that was only left untouched can outweigh the newer, laxer report. A loader who is not credible is told nothing, and fares as before.
