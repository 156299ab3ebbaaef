# Closure of the same minute is dropped

**Found by** a model acting as tester, on real processes.

**How it showed.** After `--as-of now`, a list with a stated time lost its closure, opened a shelter or was late, by the clocks' error.

**Cause.** A stamp's label was made a point, and compared with a stated time.

**Fix.** A load of now is an interval by both clocks. Within it, cautious values are taken, and others fail the import.

**Test.** `TestTheNewestListWins` in `internal/importer`: `a stated time that a load of now overlaps closes, and does not open`, `clocks`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
