# A cut that no socket showed was no merge

**What.** A closure that was lifted during a cut of under 20 s behind a relay, or of a link that only dropped packets, was in no list of changes.

**Found by** a model that tested the released program.

**Cause.** Only a link that was down, or a point that was a minute old, began a merge.

**Fix.** So does an import point that stands for two heartbeats. With that limit, a healthy relayed path gave a needless merge, so a relay is allowed a third heartbeat.

**Test.** `TestACutThatNoSocketShowsIsAMerge`.

**Cost.** A stall of five seconds now costs two rounds of checkpoints, and is listed if it held up a report.
