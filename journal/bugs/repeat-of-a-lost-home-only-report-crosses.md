# A repeat of a lost home-only report crossed

**What.** A relay read a home-only report that was newer than the last backup. After a restore it wrote that report back, and the partner got the thing and its value.

**Found by** a model that tested the released program.

**Cause.** A repeat stayed at home only if its original was held, and the caution during a loss ended with the loss.

**Fix.** After a declared loss in its partition, a repeat whose original is missing is held at home. Its sender is told and an alarm is raised. An officer can release it, and so does a shareable original.
It crosses at once if a short search of every partition finds the original, or a lower number of its boot from after the loss.

**Test.** `TestARepeatIsHeldOnlyIfItsOriginalMayHaveBeenLost`.

**Cost.** In a network that has ever lost data, a radioed closure from a boot that has sent nothing since needs an officer, or `"shareable": true`. Citations, withdrawals and bulletins of a lost report still cross: to hold them would hide closures.
