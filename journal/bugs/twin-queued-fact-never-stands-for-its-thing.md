# A fact that was queued for a twin never stood for its thing

**Found by** a model acting as tester, in the code.

**How it showed.** A road whose twin was deep under water showed as its status, open and in no queue.

**Cause.** Twins were flagged after the fact was chosen.

**Fix.** Lists of things and tiles read the doubts first, and choose by them.

**Test.** `query` `TestAFactThatIsQueuedForATwinStandsForItsThing`.

**Cost.** A second look for twins, and a read of all twins, for each such page or tile; not measured.
