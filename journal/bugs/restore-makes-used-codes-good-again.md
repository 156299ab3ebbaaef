# A restore made used codes good again

**Found by.** A model acting as tester, on real processes.

**How it showed.** A used slip and a cancelled one each gave a stranger's phone a token.

**Cause.** The records of their use and cancelling were lost.

**Fix.** An issue names the last loss, and its code is refused after another, except to its holder on record.

**Test.** `store` `TestWhatALostChangeMayHaveEndedIsNotTrustedAfterARestore`.

**Cost.** Unused sheets must be printed again after a loss, and at the upgrade of a network that has ever had one.
