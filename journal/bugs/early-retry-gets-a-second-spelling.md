# A retry at a restarted store can get a second spelling and id

**What.** With 600,000 things such as `road/B17`, a batch whose names ended in a space was retried at a store that had just started. Of 200 reports, 94 were saved again.

**Found by** a model acting as a tester.

**Cause.** `learnWhatItCan` gives up after two seconds, and `Land` then chooses from a directory that is half filled. This is a gap in a recent fix, d5c5a5f, which did not cause it.

**Fix.** None, for lack of time.

**Test.** `TestAStoreThatHasYetToReadTheNamesChoosesNoSecondSpelling`, which is expected to fail. It shows the choice of spelling, with slow paths in place of so many names.
