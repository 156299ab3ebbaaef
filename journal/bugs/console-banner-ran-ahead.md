# The banner ran ahead of the merge

**What.** It said "Merged" beside history still to come, "Merging" while the partner's stores were paused, and "Complete up to" a second early.

**Found by** a model acting as a tester, in Chromium.

**Cause.** It went by the link's state and one store's point.

**Fix.** It shows the point that a read gives, says "Merging" only while a backlog moves, and "Merged" only once no summary stands.

**Test.** `TestTheBannerSaysWhatIsTrue`, `TestARulingOnASummaryWeighsOnlyWhatWasShown`.

**Cost.** The point is up to 2 s older.
