# A dead store buried new alerts under old ones

**What.** After a store died, the console listed 198 old closures of linked bridges as "Hazard began", and 2 of 10 real ones. After all stores restarted, a follower of one county was sent every other county's hazards.

**Found by** a model acting as tester, on the real programs.

**Cause.** A picture that did not count a follower's changes sends every alert that it cannot rule out: those of all linked things, or after a new era those of all things.

**Fix.** Such an alert has `again` if its id has had no record since the cursor, and the console lists it last and does not count it. It is not dropped, since no cursor says how much of a group's other partitions its row reflected. An alert from outside the area is dropped if the logs show that its thing was not inside. That is not yet done for linked things.

**Test.** `TestOldAlertsThatComeAgainAreMarkedAndNoOtherAreas` in `internal/service/webhook/again_test.go`, and `TestOldAlertsThatComeAgainBuryNoNews` in `internal/server/console/alerts_test.go`.

**Cost.** A hazard that only a new treaty or a revocation makes, while the follower's store is also lost, is marked too.
