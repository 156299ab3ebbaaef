# Killed import makes the whole list late

**Found by** a model acting as tester, on real processes.

**How it showed.** After an import that was killed or had skipped a row, the whole list before it was late, and shelters that both closed stayed open.

**Cause.** Any report's time was taken for that of a whole snapshot.

**Fix.** Only a snapshot's last report says that it is whole. Behind any other list, the more cautious values are taken.

**Test.** `TestTheNewestListWins` in `internal/importer`: `a list with a wrong row makes no list late, and lets none open anything`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
