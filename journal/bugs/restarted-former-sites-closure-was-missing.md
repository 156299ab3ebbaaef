# A restarted former site's closure was missing, and the answer did not say so

**What.** A site that was only cut off confirmed a closure after the network's restore, and was then restarted. The network found it and paged, but showed the bridge as clear.

**Found by** a model acting as a tester, on the real programs.

**Cause.** A declared loss excused every log of an ended process that had been begun before it. A former site never hears of that loss, so it writes on in such a log.

**Fix.** A declared loss excuses nothing at a former machine. Only an operator's ending a suspicion about that very machine does.

**Not built.** Excusing the reports that are dated before the loss would compare two sites' clocks, and a stamp says when a report was made, not when it was confirmed.

**Test.** `TestAFormerSitesClosureIsSaidToBeMissingAfterARestartOrARetirement`.

**Cost.** A lost site that comes back with reports that the backup lacked takes away the all-clears until it has handed over, or the loss is accepted again.
