# A shared address gave other rows

**What.** With "Only what the map shows", 798 rows for 158.

**Found by** a model acting as a tester, in Chromium.

**Cause.** The address said to use the map's view, and not what that was.

**Fix.** It has the box, which only moving the map changes.

**Test.** `TestListsSayWhatIsTrue`.

**Cost.** None.
