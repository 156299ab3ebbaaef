# A full disk under `node add` broke the network's folder

**Found by** a model that tested release 0.3.0 as real processes.

**How it showed.** With room again, every governing command failed, `token revoke` too.

**Cause.** A new node's `documents` is written last, and loading the folder demanded it, though it replaces them at once with the network's.

**Fix.** Loading reads only a node's keys and settings. A node's folder that has neither settings nor documents was never finished, and counts as absent.

**Tests.** `TestAFolderLoadsWhereverTheMakingOfANodeWasCutShort`.

**Cost.** None.
