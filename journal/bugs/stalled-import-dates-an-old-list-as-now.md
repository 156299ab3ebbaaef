# Stalled import dates an old list as now

**Found by** a model acting as tester, on real processes.

**How it showed.** An importer that slept for three hours stamped its list on waking, and set aside a crew's closure.

**Cause.** The time token was taken when sending.

**Fix.** It is taken before the file is read.

**Test.** `TestTheNewestListWins` in `internal/importer`: `stall`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
