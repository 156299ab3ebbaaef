# A follower missed the beginning and the end of `unconfirmed`

**What.** A follower of the change feed kept its all-clears while answers were unconfirmed. Rows that it took meanwhile were never clear again.

**Found by** a model that tested the fix for old disks.

**Cause.** The label belongs to a read and changes no row, and a cursor did not carry it.

**Fix.** Each partition's mark says whether its last read was unconfirmed. When that changes, the partition's all-clears are sent again. A follower with `on` is sent nothing more.

**Test.** `TestAFollowerLearnsThatAnswersAreUnconfirmedAndThatTheyAreNoLonger`.

**Cost.** Two flags in a cursor, which earlier releases ignore. A partition's newer changes come after its all-clears.
