# An empty export had no import point

**Found by** a model acting as tester, on real processes.

**How it showed.** 36 hours into a cut, the stale list of closed bridges was a header row alone.

**Cause.** A CSV file's labels are in its rows. The 404 of a feature had none either.

**Fix.** Exports have `Entente-Freshness`, and the command prints it for a file with no rows. The 404 has import points.

**Test.** `test/doubts` `TestEveryRouteTellsOfImportsAndOfBeingStale`; `cmd/entente` `TestTakingDataOutFromATerminal`.

**Cost.** None.
