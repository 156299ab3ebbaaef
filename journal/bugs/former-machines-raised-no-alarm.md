# Stores that had left could hold reports with no alarm

**What.** A drained store that could not hand over said so only in its log. And after `node move`, `rekey` and `retire`, three old machines came back and confirmed a closure
that the network never got, with no `store_moved`.

**Found by** a model acting as a tester; the second was its lead, which another model reproduced on the real programs.

**Cause.** Alarms are gathered from the maps in use. The look at former addresses took a refused key for a machine that is off.

**Fix.** The network looks for both. A retired key counts as running, and the alarm says to salvage the disk, since such a key may hand nothing over: it may be a thief's.

**Test.** `TestADrainedStoreThatCannotHandOverIsAmongTheAlarms`, `TestANetworkSaysThatAnOldMachineRunsUnderARetiredKey`.

**Cost.** Each replica of one partition calls each store that never handed over, every 20 s. A hand-over that makes progress for over 5 minutes raises the ticket too.
