# A busy store said that it was merging

**What.** Writes to a store that was short of processor time, or large blocks that it only sent, made `Store.Merging` true. Hazard alerts then waited for up to 20 s, and self-repair for up to twice as long. After ten minutes of such writes, a real merge did not hold background work off at all.

**Found by** a model that read the code. It was not shown on real nodes.

**Cause.** One rush stood for blocks and for late writes. It lasts ten minutes at most, and begins afresh only after a calm minute.

**Fix.** Writes and blocks have a rush each, and background work heeds both. `Store.Merging` and `TakesBacklog` are true only in a rush in which blocks have come.

**Test.** `TestOnlyBlocksThatComeMakeAMerge`, `TestAMergeAfterALongSpellOfWritesHasItsWholeTime`.

**Cost.** Webhooks look, and linked ids are judged in the background, on a store that is only busy. A merge of over ten minutes still stops holding other work off, so that a partner cannot hold it off for ever.
