# A mapping's accuracy was ignored for messages

**What.** A sensor that was 40 minutes fast got a stamp that began 40 minutes late, and its older all-clear ended a closure.

**Found by** a model acting as a tester, on running programs.

**Cause.** Nothing read `accuracy`.

**Fix.** The entry's token reading is moved so that the earliest is lowered by the accuracy, by both clocks. A batch's `accuracy_seconds` was rejected: it lowers the latest too, so a sensor whose clock had been reset would have had its flood set aside.

**Test.** `TestASensorsStampHoldsItsTrueTimeWhateverTheDevicesDate`.

**Cost.** Such stamps are wider by the accuracy and up to 10 s.
