# Partner loads an old list and opens shelters

**Found by** a model acting as tester, on real processes.

**How it showed.** Tuesday's list, loaded by the partner after Wednesday's here, opened shelters on both sides.

**Cause.** The note of a snapshot's time stayed in one network, and was in no backup.

**Fix.** The trace is an observation. **Still open** if both are loaded during a cut, until the next list is loaded.

**Test.** `TestTheNewestListWins` in `internal/importer`: `a partner's old list is late`, `cut`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
