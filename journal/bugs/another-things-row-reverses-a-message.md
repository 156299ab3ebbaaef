# Another thing's older row reversed a message

**What.** A message said open and then closed of one thing in one second, and ended with an older row on another. The first showed open.

**Found by** a model acting as a tester, checking the fixes. One of those caused it.

**Cause.** The direction of a message was taken from its first and last rows, whatever they were about.

**Fix.** It is taken from rows on one thing.

**Test.** `TestAnotherThingsOlderRowReversesNothing`.

**Cost.** None.
