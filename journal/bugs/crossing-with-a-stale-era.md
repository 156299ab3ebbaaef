# A crossing read an era that had been left long before

**What.** A reading was called provably later by 10 hours more than it was.

**How it was found.** One seed in 600 of `TestRandomFaults`.

**Cause.** Stores kept the clocks of every era that they had left in the last minute, and crossed with any that was not yet related to the
current one. Nobody steers those clocks. One store had run slow, and later another had frozen, each alone and each corrected in the
current era. In the old era the two faults added up to a majority.

The same run showed a second fault: the bad crossing kept the cone wide, so every later crossing seemed to tighten it and was recorded.

**Fix.** A store crosses only with the era that it has just left. A crossing counts as tightening only if the cone with it really is tighter.
