# A closure that was typed into a blank row was set aside (open)

**What.** A row had a time and no value. A crew said open. The row was given `closed` under the same time, and the fact stayed settled open. So it was with 5 t against a crew's 40.

**Found by** a model that tested the day's fixes on the real programs.

**Cause.** [A blank cell](untouched-row-kept-a-closure-old.md) was known only by a claim from another of its row's cells.

**Tried,** and undone: to stamp a snapshot's new warning from its row's time to its list's, if the row predates an earlier whole list. Nothing tells such a row from an old survey that has been added, which is the commoner. That one then [hid a graver hazard, or lost to an older all-clear](added-row-lost-its-own-time.md). A number or a restriction would do the same.

**Test.** `blank-row-keeps-a-closure-old`, in "a row that had no value is closed" of `TestWhatIsLeftUntouchedOpensNothing`, and in the next story; `changed-number-keeps-its-rows-age` in the one after that.

**Since.** Mended: each row that is new after the feed's first file is also a doubt at its list's time. See [a list reports once, and doubts the rest](../lists-and-doubts.md).
