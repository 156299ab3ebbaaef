# A twin that the picture had yet to pull was not found

**What.** For half a second after a restart, a store gave all-clears beside closed twins, and saved three retries in four under a second spelling. The test showed that any large block did the same, with no restart.

**Found by** a model acting as a tester. `46fe55e` has it too.

**Cause.** The search for odd names passed the barrier, and then read pictures that were behind their logs. A round also ended early if it finished a stretch that a cancelled one had begun.

**Fix.** A round for a reader or a writer has each picture pull first. Those in the background still do not.

**Test.** `TestATwinThatThePictureHasYetToPullIsFound`. The cancelled round has none.

**Cost.** In a merge, a harmless value waits until every partition has pulled its records.
