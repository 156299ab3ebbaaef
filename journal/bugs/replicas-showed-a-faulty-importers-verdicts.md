# Replicas showed a faulty importer's verdicts

**What.** If the store that imported a partition judged it wrongly, the other replicas listed its verdicts for up to an hour, though their own records gave others.

**Found by** the model that built [the shortcut](../judged-once.md), which documented it.

**Cause.** They took its verdicts, and checked one in 64 at once.

**Fix.** The shortcut is gone, with its call, its offers and its presumed labels. Each replica judges what it holds. Sheets have version 5, so those that were adopted before are judged again.

**Test.** `TestEachReplicaJudgesAnImportForItself`. The tests of offers went with them.

**Cost.** When the shortcut was built, it took a fifth off a merge's time and processor time.

The run of claims [went later](replicas-showed-a-faulty-importers-claims.md).
