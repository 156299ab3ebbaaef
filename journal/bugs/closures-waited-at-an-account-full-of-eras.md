# Closures waited at an account that was full of eras

**What.** A county's only store had restarted more often than its hub's limit of eras allowed. No warning and no urgent report of its new era passed.

**Found by** a model that tested the released program.

**Cause.** The timekeeper refused a new era by itself, also for a block that had been allowed past the full account.

**Fix.** Such blocks have 4,096 eras beyond the limit.

**Test.** `TestAWarningPassesAnAccountThatIsFullOfEras`.

**Cost.** A hostile partner can make a store keep that many more eras, at the rate at which warnings pass.
