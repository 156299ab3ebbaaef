# A limit that a list lowered was settled at its old value (open)

**What.** A row went from 40 t to 5 t, and kept its time. A crew had since said 40 t, and that was settled, in no queue.

**Found by** a model that tested the clients on the real programs.

**Cause.** Only warnings and restrictions are [dated by their list](untouched-row-kept-a-closure-old.md).

**Tried,** and undone: to date a stricter limit so too, with a stamp that reached back to its row's time. It [outweighed a stricter one that was seen since](lowered-limit-outweighed-a-later-one.md), and [lost to laxer ones from before its row](lowered-limit-lost-to-an-older-one.md). Ending the stamp at the list's time mended only part of the first. The loader cannot see which reports are there, and they may come later.

**Test.** `changed-number-keeps-its-rows-age`, in "a row's limit is lowered" of `TestWhatIsLeftUntouchedOpensNothing`.

**Since.** Mended: the row keeps its own time, with a doubt at its list's. See [a list reports once, and doubts the rest](../lists-and-doubts.md).
