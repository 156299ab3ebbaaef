# Closure listed for days stays outweighed

**Found by** a model acting as tester, on real processes.

**How it showed.** A commander's open of Monday won against four daily lists that said closed.

**Cause.** A value was restated only if somebody had spoken since.

**Fix.** It is also restated, at most every ten minutes, while the verdict is settled on something less cautious.

**Test.** `TestTheNewestListWins` in `internal/importer`: `a closure that the verdict outweighs is said again`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
