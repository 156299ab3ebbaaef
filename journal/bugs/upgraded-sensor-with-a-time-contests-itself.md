# An upgraded sensor with a time contested itself

**What.** After an upgrade from format 2 with no reboot, a slow sensor's old `closed` contested its later `open`s.

**Found by** a model acting as a tester, on running programs, before the change that caused it was released.

**Cause.** Its reports moved to a boot for dated ones, and the folder had no note of the old ones to withdraw.

**Fix.** Sensors' dated reports stay in a boot that format 2 began. Withdrawing the old claim blindly was rejected: its date is not known, so an older all-clear could have ended a closure.

**Test.** `TestASensorsDatedReportsStayInABootThatFormat2Began`.

**Cost.** Until the next reboot, the rule compares such a folder's dates with its steady clock, as it did under format 2.
