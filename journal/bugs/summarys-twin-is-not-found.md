# A summary's twin was not found

**What.** In a merge that a summary led, 28 of 30 open roads were clear beside the partner's closed twins, with the picture's point past the closures.

**Found by** a model acting as a tester, checking the fixes.

**Cause.** Only runs that were built from records noted that they have odd names, so the look for twins passed over a summary's.

**Fix.** Every run's writer notes it.

**Test.** `TestTheOddNamesOfASummaryAreFound`.

**Cost.** Not measured.
