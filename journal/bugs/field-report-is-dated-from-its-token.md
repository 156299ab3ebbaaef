# A report was dated from a token that came after it

**What.** `field report` waited up to 2 s for a token, and was then stamped as new.

**Found by** a model acting as a tester, on running programs.

**Cause.** It was dated when it was accepted.

**Fix.** It is dated from before the wait, or has the wait as its age.

**Test.** `TestAReportIsNoYoungerForWaitingForAToken`.

**Cost.** None.
