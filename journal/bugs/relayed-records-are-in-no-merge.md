# What a relay passed on during a cut was in no merge

**What.** A relay that was itself cut off from an origin passed on its reports, from a drive or an earlier link. No merge was listed. When the origin's link returned and lifted such a closure, that merge listed no change.

**Found by** a model that tested the program, in random histories.

**Cause.** Only a link or a moving import point showed that a merge's reports had come, and such a relay has no point to give.

**Fix.** A store that gets an origin's records while their point stands tells the journal's keeper, which notices revocations and signatures itself. It counts what has come since the cut, lists the merge, and ends it once nothing has come for a minute. The next merge begins there.

**Test.** `TestWhatARelayPassesOnFromACutIsAMerge`.

**Cost.** One more round of checkpoints in some cuts. Records that were still being stored when a cut began are now a merge of their own, which goes on for a minute.
