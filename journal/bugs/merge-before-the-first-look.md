# A backlog that came before the first look was no merge

**Seen.** A test had to wait for a checkpoint before it healed a link, or no merge was listed. The same happened after every power cut: a closure that the partner had lifted meanwhile was in no list of changes.

**Cause.** A merge began when a store saw the link down, or an import point leap. The first look comes a second after the start, when a small backlog is already in, and there is no earlier point to leap from.

**Mend.** After a gap of unknown length, and for a new partner, a merge is opened unasked. One that brings nothing is not listed.
It needs a checkpoint from before the imports, so a store remembers what its disk held when it opened. Using the last saved checkpoint instead
would blame an upgrade's first merge for all history, and hide the lifting of a closure that came just before the crash.

The first version also believed a store that had restarted later, and so put its records too early. The seeded test of linked ids found that.

Two more stretches had nobody to look. A run that crashed before its first look is now covered by the next run's merge. And while the journal's partition has no majority, other stores note cuts in their own.
A jump between checkpoints' import points would not show those, since an idle partition has such jumps too.

**Test.** `TestABacklogBetweenTwoCrashesIsAMerge`, `TestACutWhileTheJournalHasNoMajorityIsAMerge`, `TestABacklogThatComesBeforeTheFirstCheckpointIsAMerge`, `TestWhatCameWhileAllStoresWereDownIsAMerge`, `TestThePastBeginsAtAnUpgrade`.
