# The withdrawal of a lost home-only report crossed

**What.** A home-only report on a refuge went in a loss. Its source then withdrew it, and the withdrawal told partners that the refuge existed.

**Found by** a model that tested the runbooks, as a sister of the repeat that crossed.

**Cause.** A withdrawal stays at home only if what it takes back is held.

**Fix.** After a loss, a withdrawal on a thing with no record is held as a repeat is: its sender is told, an alarm is raised, and an officer or a shareable report on the thing releases it.
On a thing that has records it still crosses, since it may take back an all-clear under a linked id.

**Test.** `TestAWithdrawalOfWhatALossMayHaveTakenNamesNoThingAbroad`.

**Cost.** In a partition that has lost data, a withdrawal takes one more read. If only a partner has the lost report, it goes on counting it until it has handed it back, or an officer releases the withdrawal.
