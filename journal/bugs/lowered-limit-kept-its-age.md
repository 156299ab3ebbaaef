# A limit that a list lowered was settled at its old value

**What.** A row went from 40 t to 5 t, and kept its time. A crew had since said 40 t, and that was settled, in no queue.

**Found by** a model that tested the clients on the real programs.

**Cause.** Only warnings and restrictions were [dated by their list](untouched-row-kept-a-closure-old.md).

**Fix.** So is a stricter number whose attribute has no `hazard_at`. Its stamp reaches back to the row's time, so it sets nothing aside. Other numbers [keep their row's time](corrected-cell-ended-a-newer-hazard.md), or they would take weight from a hazard.

**Test.** In `TestWhatIsLeftUntouchedOpensNothing`, "a row's limit is lowered" and the story after it.

**Cost.** A report since the row's time that disagrees queues the fact. If the issuer's class is low, the queued fact can show that report's value.
