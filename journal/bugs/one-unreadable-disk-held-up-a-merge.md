# One unreadable disk held up a merge

**What.** With read errors on one of three stores, a third of a backlog waited for half a minute.

**Found by** a model that tested the fix for read errors.

**Cause.** The store kept offering blocks that it could not read, until the partner's stall timer chose another.

**Fix.** While any block waits to be read again, the store leaves partners to its live peers. Leaving them only that block's partition was tried, and the merge still waited.

**Test.** `TestOneUnreadableDiskHoldsUpNoMerge`.

**Cost.** If every live replica has such a block at once, nothing crosses until one store's are read, or set aside after a minute.
