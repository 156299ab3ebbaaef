# A closure did not follow its row once an all-clear had been withdrawn

**What.** A loader whose crosswalk lacked a row loaded open, and then closed. The shared name stayed open, by a crew's report of four days before.

**Found by** a model that tested the day's fixes on the real programs.

**Cause.** The first list withdrew the all-clear. That cited no id, so the second [could not find the row](crosswalk-that-lost-a-row-lifted-it.md).

**Fix.** What goes cites the id, if its row is listed and the crosswalk has no line for it. A later warning or restriction follows.

**Test.** In `TestWhatIsLeftUntouchedOpensNothing`, "a list with no crosswalk says open at first" and the story after it.

**Cost.** If the line was taken out because it was wrong, the row's later warnings and restrictions still reach the wrong thing, as they did when no list came between. To prevent that, load the first list without the line with `--replace`.
