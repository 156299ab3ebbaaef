# A new era backdated a closure over a freeze

**Found by** a model acting as a tester, on the real program.

**How it showed.** After a freeze and a restart, a closure with an age or a date was set aside by an all-clear that was two hours older.

**Cause.** A loss of time that an earlier era had stated counted as before every time of the new one, even a negative one. A date was never widened, though a new era has right labels.

**Fix.** A time is carried back through the home crossings before it is compared with the statement. A date from before its era is widened too.

**Test.** `TestAStampHoldsTheTrueTimeAcrossAStandstill`, over 5,000 stories.

**Cost.** Such stamps are wider by the time that was lost.
