# A retry at a store that had just started got a second spelling

**What.** Among 600,000 names with capitals, 94 of 200 retries with a trailing space were saved again under a new thing.

**Found by** a model acting as a tester.

**Cause.** A write waited 2 s for the directory of names, and then chose from what had been read.

**Fix.** Until a store has read every name once, a write that cannot wait for that is saved only if all its facts are held. Otherwise it is told to retry.

**Test.** `TestAStoreThatHasYetToReadTheNamesChoosesNoSecondSpelling`.

**Cost.** For some seconds after such a start, batches with a new fact go to another store, or wait.
