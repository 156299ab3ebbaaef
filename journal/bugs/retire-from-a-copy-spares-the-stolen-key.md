# Retiring from a copy of the folder spared the stolen key

**Found by.** A model acting as tester, on real processes.

**How it showed.** `node retire --stolen` from a copy that was older than the rekey retired the new key and kept the stolen one.

**Cause.** `Retire` spared whichever key the folder had.

**Fix.** `node rekey` notes in the node's folder which keys it replaces, and `Retire` refuses any other live key.

**Test.** `TestOnlyTheFolderWithANodesNewestKeyRetiresTheOthers`.

**Cost.** A rekey by an earlier release must be repeated before its old key can be retired. Its folder cannot be told from a synced copy that has the older key, so this stays open (`TestARekeyByAnEarlierReleaseCanBeFinished`).
