# A restart buried an area's alert under linked things elsewhere

**What.** After a store failed, a follower of one area was sent the old hazards of 300 linked bridges in other areas. On a partition's later pages, old alerts also came without `again`.

**Found by** a model acting as a tester, on the real programs.

**Cause.** A linked thing may have had another's place, so none was left out. And a pass that sends everything again put its own time in the cursor, in place of the follower's.

**Fix.** A linked thing outside the area is left out if no id that it may be judged with has had a record since the cursor. The cursor keeps the follower's time during such a pass.

**Test.** `TestOldAlertsThatComeAgainAreMarkedAndNoOtherAreas`.

**Cost.** After a restart, each page with linked things asks their other partitions. The cursor, whose format is unreleased, has one more column.
