# One old bad block excused every later rollback

**Found by** a model acting as a tester, on the real programs.

**How it showed.** A sole store had a bad sector, which a restore mended. Two restarts later it went back to a snapshot, and its partner handed back 1,000 reports. There was a ticket and no loss, and a closed bridge was `settled open`.

**Cause.** A disk's count of bad blocks did not say when they were, and any count excused.

**Fix.** The count only ever had to rise, so it now rises to the wall clock's time, and excuses no life that began later. At a sole replica, only a declared loss of the same partition excuses.

**Test.** `TestABadBlockExcusesNoRollbackOfALaterLife`, `TestABadBlockInOnePartitionExcusesNoRollbackOfASoleStore`.

**Left.** `bad-block-excuses-a-rollback`: among several replicas, a rollback still raises only a ticket if each store that sent the returned reports had a bad block after their writer started, by wall clocks.

**Cost.** No field changed. A count that an earlier release left excuses only [through a declared loss](accepted-loss-returned-as-a-rollback.md), so among several replicas a report that crossed unsaved, was lost to a bad block before the upgrade and comes back after it is taken for a rollback: `undated-block-is-taken-for-a-rollback`.
