# An earlier loss hid a rollback while one store was away

**What.** A network that had once been restored went back to snapshots. A backup was restored with one store off. No rollback was declared, and a closed bridge showed settled open.

**Found by** a model acting as a tester of [the fix](retired-stores-loss-was-declared-again.md) that caused it, on real processes.

**Cause.** That fix let declared losses decide when a block's sealer could not be asked. With no answer from the sealer, any life that a peer remembered was taken to have run on the lost disk.

**Fix.** That is concluded only from the sealer's own answer. The first fix let the losses decide only for a retired key. Another tester showed that this left the bug for a retired store, and declared a false rollback for one that was only off.

**Test.** `store` `TestAnEarlierLossHidesNoRollbackWhileTheSealerIsAway` and `TestALifeThatOnlyAPeerRemembersNeedNotBeOfAnEarlierDisk`.

**Cost.** With the sealer away, wall clocks order the two lives.
