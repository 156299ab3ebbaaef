# An exception for an hour ended a restriction for good

**What.** An officer ruled 5 t with no end, and then 40 t for an hour. A day later the limit was 40 t, in no queue. So it went with `restricted` and then a closure for works, with `closed` and then `flooded` for an hour, and when the author's network was overdrawn.

**Found by** a model acting as a tester, on real processes. The last two were found by reading.

**Cause.** An author's next ruling replaced any that was not one of hazard, even once it had ended. Any warning of theirs with an end was taken to give that end to their earlier ones. Only a revocation was looked at for the rulings that it lifted.

**Fix.** Step 9.3 guards closures and restrictions by one test. A ruling that has ended takes out only its author's of the same value. An overdraft queues a fact as a revocation does.

**Test.** `bridge/10` to `bridge/13` and `bridge/16` in `internal/verdict/testdata/rulings.txt`. `store` `TestOnlyAnActThatSaysSoLiftsARuling` plays random histories on two networks.

**Cost.** When an author's ruling ends, all their earlier restrictions come back, those that they had lifted too, as their closures did already. The fact is then usually contested until somebody rules.
