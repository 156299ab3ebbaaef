# Overlapping imports leave a row that cannot close

**Found by** a model acting as tester, on real processes.

**How it showed.** After two imports overlapped, or one failed and came back from a minority, later closures were called unchanged.

**Cause.** Two reports had one revision. The recall chose by the hash in the seq, and the verdict by time.

**Fix.** The recall is the verdict's, and the next report passes every revision.

**Test.** `TestTheNewestListWins` in `internal/importer`: `two reports of one revision hide no later closure`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
