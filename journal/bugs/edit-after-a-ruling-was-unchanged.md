# An edit that answered a ruling counted as unchanged

**What.** An officer closed a bridge in an export. It was ruled open. She closed it again in a fresh export, and it stayed settled open.

**Found by** a model acting as a tester, with `entente import`.

**Cause.** An edit was treated as a list's row, which leaves a ruling in peace. But somebody has typed it.

**Fix.** An edit is reported again if its row was exported after the last one.

**Test.** `TestNoLoadedExportDropsAClosure`, "typed again after a ruling".

**Cost.** None that is known.
