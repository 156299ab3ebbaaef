# Replicas showed a faulty importer's claims

**What.** If the store that imported a backlog or a summary unpacked it wrongly, every replica gave the wrong values and counts for up to an hour.

**Found by** the model that built [the shortcut](../one-pass.md), which documented it.

**Cause.** The importer sent its run, its tally and its rows with the signed bytes, and the others took them until an audit.

**Fix.** Only the signed bytes are sent. Each replica makes the same one pass for itself. The audit stays, for what `46fe55e` stored and for runs that overlap.

**Test.** `TestEachReplicaJudgesAnImportForItself` and `TestEachReplicaDecodesASummaryForItself`. The tests that sent a replica a wrong run went with the message that carried it.

**Cost.** Each record is unpacked on every replica during the merge, and no longer in the hour after it. Less is sent between replicas.
