# Late list undoes a confirmed closure

**Found by** a model acting as tester, on real processes.

**How it showed.** Closed, closed, and then an older list's open won: in a partial feed, after a skipped row, or when a senior loaded it.

**Cause.** Only whole snapshots left a trace, and only those of as high a class were heeded.

**Fix.** Every dated list leaves one, and any credible loader's counts.

**Test.** `TestTheNewestListWins` in `internal/importer`: `a late list undoes no closure that a newer one may have confirmed`, `a senior's old list is late`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
