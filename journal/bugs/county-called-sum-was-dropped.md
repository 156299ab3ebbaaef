# A county called SUM was dropped as a total

**What.** Its flooded gauges were not reported, though they summed nothing.

**Found by** a model, as tester, on the real program.

**Cause.** Any part of an id that was a word for a total made its row one.

**Fix.** `Sum` is a total only if its numbers add up.

**Test.** `TestARowCalledSumIsATotalOnlyIfItAddsUp`.

**Cost.** A true row of sums that do not add up becomes a thing.
