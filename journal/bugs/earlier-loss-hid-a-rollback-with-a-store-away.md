# An earlier loss hid a rollback while one store was away

**What.** A network that had once been restored went back to snapshots. A backup was restored with one store off. No rollback was declared, and a closed bridge showed settled open.

**Found by** a model acting as a tester of [the fix](retired-stores-loss-was-declared-again.md) that caused it, on real processes.

**Cause.** That fix let declared losses decide when a block's sealer could not be asked. It meant a retired store, and also took in one that was only down.

**Fix.** They decide only if the sealer's key is retired.

**Test.** `store` `TestAnEarlierLossHidesNoRollbackWhileTheSealerIsAway`.

**Cost.** None.
