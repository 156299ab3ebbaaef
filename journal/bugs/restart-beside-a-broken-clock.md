# Restarts beside a broken clock moved the era

**What.** A report of one network was called provably later than one of another, though it was truly 70 ms earlier (P7).

**Found by** the simulation, in one seed of 2,000. `TestRestartsBesideABrokenClockKeepOrder` then showed it in 7 seeds of 8, by up to 275 ms.

**Cause.** A restarted member set its clock halfway between the other two, and so became the median. If one of the two was
broken, half its error stayed in the era for good, and each restart added more. The offset between the networks left the cone,
and nothing noticed until the next crossing. The same shift had been seen earlier as gaps overstated by 100 ms within one era,
and was wrongly judged harmless, because order *within* an era survives it.

**Fix.** A restarted member takes a clock only if the others differ by no more than 15 ms plus what healthy drift explains
since they were last checked. Otherwise a new era starts, with a crossing that covers both clocks. A plain threshold would have
started an era at every restart of a store that had been down for a minute.
