# A time in a cut read as if reports were flowing

**What.** Three hours into a cut, an answer from the past gave a quiet partition's import point as 74 seconds old.

**Found by** a test of the console that failed on a busy machine. It cuts, advances the clocks, and heals within half a second.

**Cause.** A quiet partition's point moves on while the journal has no merge at that time. The journal hears of a lag some two seconds after it begins, which is safe only while two seconds cannot be three hours. The merge was rightly dated once it was there.

**Fix.** Each store remembers the lags that it has seen in the last minute by its own clock. It moves no point at a time within one, or at a time that it has yet to look at.

**Test.** `TestATimeInACutThatSpansALeapNeverReadsAsFlowing` failed with one store and with three.

**Cost.** For a minute, a store that alone was cut off gives the last noted points for those times, which are older.
