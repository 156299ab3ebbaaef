# A closure within ten seconds of a restart was dropped

**What.** A device said "open" as number 900, restarted under the same boot, and said "closed" as number 1 four seconds later. The bridge stayed open, in no queue.

**Found by** a model acting as a tester, on running programs.

**Cause.** The rule forgave any report with a reading for ending a few seconds after a higher number. Only a steady clock's stamps do that harmlessly.

**Fix.** It is forgiven only if the two stamps also start as far apart as their readings, which shows a steady clock that has run on.

**Test.** `TestAClosureJustAfterItsDeviceRestartedItsNumberingIsHeard`. The model of devices now sets clocks back by a few seconds.

**Cost.** A closure whose request is overtaken by its own reopening is contested, unless its clock is steady. [Two other stories](../devices.md#what-no-rule-can-tell) of a restart stay open.
