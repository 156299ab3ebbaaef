# One page of the queue took a store past twice its budget

**What.** With 150,000 pairs of twins that agreed, one page of the queue took a store of 256 MiB to 556 MiB, and eight at once to 942.

**Found by** a model, measuring a known issue.

**Cause.** The queue, the status, exports and the feed read every twin's facts into memory at once.

**Fix.** They are read a part at a time, and only those that bear on a doubt or on the page are kept.

**Test.** `TestManyTwinsAreReadAPartAtATime`, `TestNoDoubtIsLostAmongManyTwins`.

**Cost.** Up to 64 rounds of calls where there was one.

**Still open.** The time still grows with the twins: `every-twin-is-read`. A cache by each partition's mark would miss whenever that is written to, and the mark does not cover facts as a partner sees them.
