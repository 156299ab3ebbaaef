# A closure that was typed into a blank row was set aside

**What.** A row had a time and no value. A crew said open. The row was given `closed` under the same time, and the fact stayed settled open. So it was with 5 t against a crew's 40.

**Found by** a model that tested the day's fixes on the real programs.

**Cause.** [A blank cell](untouched-row-kept-a-closure-old.md) was known only by a claim from another of its row's cells.

**Fix.** A warning that is new to a snapshot, with a time before an earlier whole list of the same mapping, is stamped from its row's time to its list's.

**Still open** (`changed-number-keeps-its-rows-age`). Nothing tells such a row from an old survey that has been added. An old survey's 40 t would then outweigh a junior's newer 5 t, as [a lowered limit did](lowered-limit-outweighed-a-later-one.md), and `restricted` a junior's closure. So those keep the row's time. So does any value with `missing = "unchanged"`, where no list shows that the row had none.

**Test.** In `TestWhatIsLeftUntouchedOpensNothing`, "a row that had no value is closed" and the story after it.

**Cost.** An old warning that is added to a snapshot queues its fact, if a report since the row's time disagrees.
