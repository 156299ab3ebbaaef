# A slow clock made one lost disk a rollback

**What.** A report crossed before it was saved, and its store's disk was replaced. If the new disk's first start was dated before the old one's last, as on a slow clock or with a spare that had once been started, the returning report declared a rollback. Default reads stopped until `accept-loss`.

**Found by** a model, reading the code.

**Cause.** Whether a disk could have lost a life's reports was decided by the wall clocks at the two starts.

**Fix.** Peers keep the lives that a store had before a doubt, and one that its present disk never ran was on a lost one. Two lives of one disk are in the order of its own list, so a fast clock excuses no later rollback of them.

**Test.** `TestAnUnsavedReportIsNoLossWhateverTheNewDisksDate`, `TestADisksLivesAreInTheOrderInWhichTheyRan`.

**Cost.** An optional field in a store's notes and in one call. Wall clocks still decide for a life that nobody remembers as the sealer's, as after the loss of every disk.
Stamps could not replace them: a report may be dated long before it was written, and a rollback may take its era away.
