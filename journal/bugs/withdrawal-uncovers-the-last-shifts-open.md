# Withdrawal uncovers the last shifts open

**Found by** a model acting as tester, on real processes.

**How it showed.** The night shift dropped a row or blanked a cell, and the day shift's 40 beds showed.

**Cause.** Each shift was a witness, and could withdraw only its own report.

**Fix.** An own feed is one witness for its authority (step 3.8).

**Test.** `TestTheNewestListWins` in `internal/importer`: `a withdrawal uncovers no earlier shift's word`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
