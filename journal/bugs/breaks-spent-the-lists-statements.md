# A flapping link spent the statements of lists

**What.** After some thousands of breaks (1,300 for home-only lists, and for loaders who are not credible), imports in a cut were saved but failed, and held no older list back.

**Found by** a model that was fixing lists in a cut.

**Cause.** Each break took two statements, and none is ever freed.

**Fix.** Once half of the share is spent, no spell is ended early, and each further 32nd of the share doubles how far a statement reaches. The rest then lasts for longer than any network.

**Test.** `TestALinkThatFlapsForYearsNeverSpendsTheShare`.

**Cost.** Where both sides are that worn and load one feed, a list's opening waits in the queue after a cut until the other side's list agrees. Raising `budget_scale` undoes the wear.
