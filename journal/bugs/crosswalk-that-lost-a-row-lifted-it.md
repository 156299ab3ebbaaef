# A crosswalk that lacked a row lifted its limit, or left its road open

**What.** A loader's crosswalk lost a row, and the shared name went from 5 t and restricted to an old crew's 40 t and open. A colleague with no crosswalk loaded a closure, and the shared name stayed open.

**Found by** a model that tested the clients on the real programs.

**Cause.** Both withdrew the feed's claim, which uncovered an older report. The first took a withdrawal for more cautious than a restriction. The second never looked for an all-clear's row.

**Fix.** Under a name that the loader's own crosswalk gave, a number or restriction stays while its row is listed. An all-clear follows a row that is more cautious.

**Test.** In `TestWhatIsLeftUntouchedOpensNothing`, "a loader's crosswalk loses the row of a limit and a restriction" and the story after it. One check of `TestNoMishapDropsAClosure` had expected the withdrawal where the row said full, and now expects full.

**Cost.** Such a value stands until its row goes or, for a loader's own text, opens; or until `--replace`. The summary counts it.
