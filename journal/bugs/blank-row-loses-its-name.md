# A closure does not follow a row that was blank when its crosswalk lost it (open)

**What.** A crosswalk lost a line, and the row was blank in the next list. It then said closed. The shared name stayed open, in no queue.

**Found by** a model that tested the day's fixes on the real programs.

**Cause.** A withdrawal cites its row's id only if the row has a value, so later lists cannot find the row.

**Tried,** and not kept: to cite the id whenever the crosswalk lacks it. The closure then followed. But [a wrong line that is taken out](corrected-crosswalk-kept-its-mistake.md) looks the same, and there the row's later `restricted` ended a crew's closure of the wrong bridge, in no queue.

**Test.** `blank-row-loses-its-name`, in "a row is blank in the first list with no crosswalk" of `TestWhatIsLeftUntouchedOpensNothing`.

**Since.** Mended: a name that a crosswalk has lost is doubted with its row's value. See [a list reports once, and doubts the rest](../lists-and-doubts.md).
