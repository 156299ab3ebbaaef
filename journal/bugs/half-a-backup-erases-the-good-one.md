# Half a backup replaced a whole one

**Found by.** A model acting as tester, on real processes.

**How it showed.** A store died behind a proxy that ends answers by hanging up. `backup` exited 0, and put 7 MB in the place of 30.

**Cause.** The client took the end of the stream for the end of the file, and the command compared only labels.

**Fix.** The client reads an archive to its signature as it copies it, and a JSON file to the end of its value. No other command's file may replace a
backup. A CSV export has no mark at its end, so it is sent in gzip, whose trailer is one (`TestHalfASpreadsheetIsAnError`).

**Test.** `TestAFileThatAProxyEndsEarlyIsAnError`, `TestAnArchiveThatBreaksOffIsNotWhole`.

**Cost.** One SHA-256 of the file in the client; not measured.
