# Typed bulletin dates an old list today

**Found by** a model acting as tester, on real processes.

**How it showed.** A list of three days ago was stamped today, after a bulletin typed by hand or one that release 0.1.0 had dated by its import.

**Cause.** Only a later stamp could replace a bulletin with no edition, so the importer made one.

**Fix.** Step 4.5 lets a listing replace those names, and no report is dated anew.

**Test.** `TestTheNewestListWins` in `internal/importer`: `a typed bulletin dates no list`, `a change to what was dated by its import keeps its stated time`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
