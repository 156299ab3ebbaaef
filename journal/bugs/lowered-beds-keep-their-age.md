# Beds that a list lowers keep their row's age (open)

**What.** A row goes from 80 free beds to 3, and keeps its time. A crew has since said 80, and that is settled, in no queue.

**Found by** a model that tested the day's fixes on the real programs.

**Cause.** A number whose attribute has a `hazard_at` [keeps its row's time](corrected-cell-ended-a-newer-hazard.md), unless it is a hazard.

**Tried,** and not kept: to date it [from its row to its list](lowered-limit-kept-its-age.md). The row was 72 hours old, the report 25 and the list one.

| Report | List goes from 80 to | Today | As tried |
| --- | --- | --- | --- |
| A responder's 80 | 3 | 80, settled | 3, contested |
| A responder's or volunteer's 0 | 30 | 0, settled | 0, contested |
| A member of the public's 0 | 30 | 0, settled | 30, settled, queued |

The last line trades a hazard for an all-clear. The loader cannot see which report is there, and it may come later.

**Test.** `changed-number-keeps-its-rows-age`, in "a row's beds are lowered" of `TestWhatIsLeftUntouchedOpensNothing`.

**Since.** Mended: the row keeps its own time, with a doubt at its list's. See [a list reports once, and doubts the rest](../lists-and-doubts.md).
