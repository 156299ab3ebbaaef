# The hold on a network with two sites had two gaps

**What.** While a partner held a network's import point [for two sites](former-site-moves-the-import-point.md), a summary's picture point went on. A restart of the partner's store ended the hold.

**Found by** a model, by reading its own fix.

**Cause.** Only the import point asked about the hold, which was kept in memory.

**Fix.** No summary or patch is asked for during the hold, so the history crosses instead. The hold and the last map are saved in the store's notes, and a restart begins the 3 minutes again.

**Test.** `TestNoPointMovesWhileANetworkMayHaveTwoSites`.

**Cost.** A network that really starts again on earlier stores gets no summary for 3 minutes. One optional field in the notes.
