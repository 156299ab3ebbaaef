# A corrected ruling struck out a closure

**What.** A commander ruled a bridge closed, with no end. An officer ruled on it, forgot the end, and ruled again for an hour. After that hour one report settled it as open, in no queue.

**Found by** a model acting as a tester, on running stores.

**Cause.** A ruling that had ended no longer overruled a closure, but the one that it had corrected still did.

**Fix.** A ruling is spent, and overrules nothing cautious, once its author's correction of it has ended.

**Test.** `bridge/8` and `bridge/9` in `internal/verdict/testdata/rulings.txt`.

**Cost.** Such a fact returns to the queue.
