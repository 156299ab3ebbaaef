# An all-clear that was seen earlier ended a closure of another era

**Found by** a model, in the code of [its own fix](older-all-clear-typed-second-ends-a-closure.md). Another model then showed it on real processes.

**How it showed.** `closed --ago 60m`, a restart of the only store, and then `open --ago 70m` gave a settled open in both networks. So did 30 and 36 hours.

**Cause.** Step 3.4 compared stamps only within one era. Across two, the order of typing still decided.

**Fix.** The stamp of the later era is put onto the earlier by `Floor`, which is the one direction that a power cut leaves. Where nothing relates them, a higher number
that was most likely seen before its own era began raises the flag.

**Test.** `verdict` `testdata/readings.txt`. The drill's model follows the rule.

**Cost.** The rule changed, within version 3. A gap of unknown length counts as none, so a report that is back-dated across a power cut can leave its fact contested or queued
although it was the later, until its source's next. Stamps are not compared if the higher numbers lie in more than four eras and none is provably later. Speed was not measured.
