# A killed store kept a revoked source's all-clear

**What.** A store was killed soon after a revocation. Its lists and feed then showed a closed bridge as open, with the same holdings and policy as its peers, and no alarm.

**Found by** a model acting as a tester, under plain load: 1 of 13 rounds of "revoke, then kill a store".

**Cause.** A change of policy skipped new layers, as "all their keys have new labels". But a checkpoint saves verdicts on claims that are still in memory. After a kill those are replayed into a new layer, with the old labels.
Beside it, the stance did not say which overlaps of lists were home-only, so one that became shared judged nothing again.

**Fix.** Every layer is asked whether the change reaches it, and the stance has the home-only overlaps. Runs and sheets went to version 6, so that no wrong verdict outlives the upgrade.

**Test.** `TestAKeptPictureEqualsARebuiltOneAfterEachStart`: 4 bad seeds of 60 before, and none of 1,500 after. Its first draft passed 100 seeds on the faulty code, since nearly every thing had older claims, and most of its
changes of policy judged everything.

**Cost.** A revocation that comes with a backlog looks into the sieve of each new layer.
