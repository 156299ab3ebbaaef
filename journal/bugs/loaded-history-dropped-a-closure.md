# A loaded history dropped a closure

**What.** A partner's observations were loaded in a cut. A closure was left out if a relay's echo, a backdated report or a late delivery said "open" after it. The model that fixed it found that an older, graver warning hid it too.

**Found by** a model acting as a tester, with `entente import`.

**Cause.** The row that arrived last was taken for its witness's last. Of the warnings that were left the gravest was repeated, though the network might hold that one and have ended it.

**Fix.** An echo, a backdated report and a lower number end no row. The newest hazard that is left is repeated.

**Test.** `TestNoLoadedExportDropsAClosure`, "before an all-clear that may be older" and "beside a graver warning that has crossed".

**Cost.** A backdated closure that its witness has ended can queue its fact until the originals cross.
