# Two tries of one report get two lanes

**What.** A store checks a report, and is paused. The home-only report that it speaks of is saved, and a retry elsewhere is kept at home. The first try then crosses, under another id. The two share one vote.

**Found by** a model.

**Cause.** Each store decides the lane for itself, and the lane is part of the id.

**Tried.** A model first [checked again before the write](../home-only-derivations.md#two-leaks-that-stay), which fails once a replica has sealed the first try. Another had each such report go through the two rounds of ballots that [rulings now use](two-tries-make-two-rulings.md), in batches, to measure them with no rival. `BenchmarkKeepingHome`, on three stores, as medians of three runs, at a load average near 300 on 32 cores:

| Batch | Now | With ballots |
| --- | --- | --- |
| 1 all-clear | 11 ms | 17 ms |
| 1,000 all-clears | 75 ms | 309 ms |
| 1,000 repeats | 156 ms | 1,375 ms |

Every all-clear, bulletin, repeat and withdrawal would be stored with two more records, for good. That would give one id, and would not stop the crossing: a first try that is paused after its last ballot has won, rightly, since nothing was secret when it came. So it was left out.

**Since then** a try is checked again before it is written, and one that has been written is a limit. See [the last look](../a-last-look-before-the-write.md).
