# Slow import lands after the next list

**Found by** a model acting as tester, on real processes.

**How it showed.** A delayed batch of Tuesday's list opened what Wednesday's had as closed, and both imports exited 0.

**Cause.** Lateness was checked once, before sending.

**Fix.** An import looks again after it has saved. The newer sends what now differs, and the older puts back what it lifted and fails. **Left open then** if the older dies just then.

**Test.** `TestTheNewestListWins` in `internal/importer`: `a slow import that a newer list overtakes opens nothing`, `a slow import ends what an older list said meanwhile`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).

**Since.** Mended for an import that dies too: it gives notice before it lifts anything, and nothing is put back. See [a list reports once, and doubts the rest](../lists-and-doubts.md).
