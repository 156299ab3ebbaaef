# A row that turned to closed kept the time at which it was open

**What.** A clerk changed a row to closed and left its time alone. The closure was a week old on arrival, and lost to an "open" of four days before. Likewise an older closed row took over a fresh "full", and left the hazard days older.

**Found by** a model acting as a tester.

**Cause.** A row's own time was always believed, even where the feed had given another value for that time.

**Fix.** A row that turns to a warning is dated by its list, and cites its own time, by which it is still compared. An older row that takes over a warning takes its time too.

**Test.** In `TestTheNewestListWins`, "a closure whose row's time was left alone is as new as its list" and "an older row leaves the warning that it takes over no older".
