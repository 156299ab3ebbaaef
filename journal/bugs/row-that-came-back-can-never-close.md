# Row that came back can never close

**Found by** a model acting as tester, on real processes.

**How it showed.** A row that had returned, or whose time was mended, never closed. A row that blinked overruled a crew. Rows dated today made the morning's lists late, and an old file corrected a new one.

**Cause.** One time served both as a row's age and as its list's place in line.

**Fix.** Each report cites its list's time, which alone orders lists. A row keeps its own time as its stamp.

**Test.** `TestTheNewestListWins` in `internal/importer`: `a row's time does not order lists`, `a row that comes back keeps its age`, `rows dated after their list make no list late`, `an old file is no correction`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
