# One bad disk stopped imports

**What.** With one of three stores on a hung disk, a third of the partner's new reports never arrived. With a full disk they arrived, but the
import point stood still, and the store fetched the same blocks over the link again and again. No answer was wrong. Found by reading;
see `TestImportsGoOnPastADiskThatTakesNoWrites`.

**Cause.** A partition is imported by its first live replica, and such a store answers every ping. The simulation's bad disks always healed within
seconds, and convergence is checked after healing.

**Fix.** A store says in each round of repair whether its disk is failing: one commit has lasted over 10 s, or one failed in the last 5 s.
It then leads no partition, and importers stop copying to it. A hung disk also refuses new writes at once, as they would queue in memory without end.

| Rejected, on paper | Why |
| --- | --- |
| Time the whole of storing a block | That includes waits for a core, so a busy store would hand its partitions back and forth in the middle of a merge. |
| Make the store not ready | It can still answer reads of what it holds, and take writes on its peers' majority. |
