# A snapshot's added warning hid a graver one, or lost to an older all-clear

**What.** An hourly list gained a row of 35 cm, timed before the last list. A volunteer then saw 150 cm, and the fact was settled at 35, in no queue. So was `full` over a newer `closed`. An added closure of 27 hours ago lost to an `open` of 31 hours ago, queued.

**Found by** a model that tested the day's fixes on the real programs.

**Cause.** The row was taken for [one that may have been blank](blank-row-kept-a-closure-old.md), and given a wide stamp. That ran on to its arrival, so nothing was provably later. Its width was rounded up, so it also began hours before the row's time.

**Fix.** That is undone: a row that is new to the feed keeps its time.

**Test.** In `TestWhatIsLeftUntouchedOpensNothing`, "a snapshot gains an old warning, and a graver one is seen" and the story after it.

**Cost.** A closure that is typed into a blank row, with its time left alone, can lose to an all-clear since that time, in no queue.
