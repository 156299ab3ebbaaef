# A loss that was accepted before an upgrade came back as a rollback

**Found by** a model acting as a tester, on the real programs.

**How it showed.** A sole store of `46fe55e` had a bad sector in a cut. The loss was accepted, and it upgraded. When its partner handed the reports back, it declared a rollback and refused default reads.

**Cause.** [A count of bad blocks had become a time](old-bad-block-excused-a-rollback.md), and the earlier release's count read as 1970.

**Fix.** Such a count takes the time of the loss that names it, for that loss's partitions.

**Test.** `TestABadBlockOfAnEarlierReleaseExcusesOnlyTheLivesBeforeItsLoss`.

**Cost.** None known.
