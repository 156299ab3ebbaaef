# A warning that was already held carried readings past a full account

**What.** Eleven routine readings were imported although their origin's account was full. The import point was right.

**Found by** `TestWarningsAndUrgentKindsPassAFullAccount`, whose seed 4 failed in about half of its runs.

**Cause.** A bulletin enclosed a block of which a part was held, and that part had a warning. The block was skimmed whole, so the new readings passed as that warning's companions.
The overlap is taken to come from a watch that was opened afresh, as one is 2 s after a third network's link returns. That was read in the code, and not traced.

**Fix.** An enclosed block that is partly held does not pass. What is lacking of it is offered too, and is then fetched and skimmed by itself. The seed passed 21 runs of 21.

**Cost.** A new warning in such a block waits for one more round trip.
