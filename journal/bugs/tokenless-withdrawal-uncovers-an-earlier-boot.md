# A withdrawal with no time token uncovered an earlier boot's all-clear

**What.** A device said "open", rebooted, said "closed", and withdrew that with no token. The bridge was settled open.

**Found by** a model, reading step 3.3. Another model reproduced it in the rule's scripts.

**Cause.** Only the reports that were left could prove an earlier boot's to be older. The withdrawal had replaced the closure, and proves nothing itself.

**Fix.** Every input that is not outnumbered gives that proof.

**Test.** `verdict` `testdata/readings.txt`. The drill's model follows the rule.

**Cost.** The rule changed, within version 3.
