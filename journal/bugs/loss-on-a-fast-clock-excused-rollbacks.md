# A loss that was declared on a fast clock excused later rollbacks

**What.** A store whose clock was an hour ahead declared a loss. Within that hour every store was rolled back, and the partner handed back newer reports. No loss was declared.

**Found by** a model, reading the code.

**Cause.** A loss explains the reports of every life that began before its declarer's, by the wall clocks in their names.

**Fix.** In part: a store dates its life after every loss that it knows of when it starts. The date is in the name of each log, so no rollback can take it away, as it could a document.

**Left.** A store that starts with no word of the loss, as on an empty disk, still goes by its clock, and its life is named before a peer can tell it. If all the reports that come back are of such lives, the rollback is excused.
Dating each life after the earlier ones of its disk was weighed and not built: one start on a fast clock would put all later ones ahead, and each total loss would then be declared twice.

**Test.** `TestALossOnAFastClockExcusesNoLaterRollback`. What is left is `wall-clock-excuses-a-rollback`.

**Cost.** Until the clocks reach the date of such a loss, a later loss of every disk may be declared a second time, if a partner hands back reports after it has ended.
