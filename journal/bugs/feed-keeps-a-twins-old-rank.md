# A follower kept a twin's old rank

**What.** A treaty raised a rank while a follower was behind, and the next took that back. The follower kept the raised one for good.

**Found by** a model acting as a tester, in a record of clients' calls. `46fe55e` has it too.

**Cause.** A cursor's digests of doubts changed only on a last page, though earlier pages send doubts too.

**Fix.** A page that sends part of a bucket marks its digest, so the last page sends the bucket again.

**Test.** `TestAFollowerKeepsNoDoubtThatCameAndWentBetweenItsLastPages`.

**Cost.** A follower that catches up gets some twins twice.
