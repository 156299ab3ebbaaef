# A second power cut unordered the past

**What.** Every store died just as it entered the era after a power cut, in 2 of about 130 aimed tries. Nothing from before was ever provably earlier than anything after.

**Found by** a model acting as a tester, with clock faults on running networks.

**Cause.** The era was saved before the crossing to it was published, and the next era carried over only that era's own floor.

**Fix.** It also carries over whatever that era followed and had not recorded.

**Test.** `TestASecondPowerCutUnordersNothing`.

**Cost.** None.
