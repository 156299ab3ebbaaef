# A follower kept a newcomer's facts partial

**What.** A newcomer caught up, and its store restarted before the next poll of the change feed. The follower kept every fact that has no due time as partial.

**Found by** a model that tested the released program.

**Cause.** With the earlier policy forgotten, the feed sent again only the kinds that have had a rule. The mark of every kind leaves no trace in later policies.

**Fix.** One bit of the cursor's digest of the policy says that every kind was partial.

**Test.** `TestAFollowerLearnsAcrossARestartThatANewcomerHasCaughtUp`.

**Cost.** Half of the cursors from earlier releases have that bit by chance, so their followers are sent every fact once.
