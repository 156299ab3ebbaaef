# An all-clear stood abroad if it came after its kept closure, or the closure's store died

**What.** A crew's "open" hung at a paused store while its closure, which cited a home-only report, was kept at home. The partner then showed the bridge clear for good. So it did if the closure's store died just after the write, or if what was kept was `restricted`.

**Found by** a model reading the code, and by another acting as a tester.

**Cause.** The look that each replica takes every 30 s listed only things with a home-only withdrawal. A kept restriction got no note at all.

**Fix.** The look follows the notes of keeping, and finds each one's thing among the home-only records. A restriction counts as a warning does.

**Test.** `query` `TestAWithdrawalFollowsAnAllClearThatIsSavedAfterAKeptClosure` and `TestAWithdrawalFollowsAKeptClosureWhoseStoreDied`; `api` `TestAClosureThatIsKeptHomeTakesBackItsSourcesAllClearAbroad`.

**Cost.** The late all-clear stands for up to 30 s. A store reads its private logs once after each start. It no longer reads every note each time, or keeps the names of things that have none.

**Since undone.** The withdrawal for a kept closure [was removed](store-spoke-in-a-sources-name.md), with its tests.
