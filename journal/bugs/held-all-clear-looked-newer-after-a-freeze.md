# A held all-clear looked newer after a freeze

**Found by** a model acting as a tester, on the real program.

**How it showed.** A steady device held a token from before a freeze of 40 minutes. Its all-clear was stamped 34 minutes after a closure that truly followed it.

**Cause.** The lower bound was the token plus the device's time since, which had counted the freeze.

**Fix.** The time lost since the token is taken off, down to the token. That holds for a date too.

**Test.** `TestAStampHoldsTheTrueTimeAcrossAStandstill`, over 5,000 stories.

**Cost.** Such stamps are wider by the time that was lost.
