# An interrupted rotation lost the root key

**Found by.** A model that traced the command's system calls.

**How it showed.** `rotate` was killed after it had written a node's folder. That node spread the rotation, and a second `rotate` overwrote the only
copy of its key.

**Cause.** `Save` wrote the nodes' documents before the folder's own, and reused the key's file name.

**Fix.** Keys are written first, then the folder's documents, then the nodes'. A root key that is replaced is kept as `root-unused-*.key`.

**Test.** `TestARotationThatIsCutShortReachesNoNodeAndLosesNoKey`.

**Cost.** None.
