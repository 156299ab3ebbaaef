# Damage orphaned the broker's queue

**What.** 20 queued closures were never fetched.

**Found by** a model acting as a tester, on running programs.

**Cause.** The session's name was only in the database.

**Fix.** It is in the lock file's copy of the memory too, and a notice says if both are gone.

**Test.** `TestALossIsCountedTrulyAndStaysOnShow`.

**Cost.** None.
