# An edit that answered a ruling counted as unchanged

**What.** An officer closed a bridge in an export. It was ruled open. She closed it again in a fresh export, and it stayed settled open.

**Found by** a model acting as a tester, with `entente import`.

**Cause.** An edit was treated as a list's row, which leaves a ruling in peace. But somebody has typed it.

**Fix.** An edit that is no all-clear is reported again from another, later file.

**Test.** `TestNoLoadedExportDropsAClosure`, "typed again after a ruling".

**Cost.** A sheet that is saved again and loaded with a later time reports such edits again. They add no weight.
