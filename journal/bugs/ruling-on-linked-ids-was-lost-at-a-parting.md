# A ruling on linked ids was lost, or came back, when they were parted

**What.** A bridge that was ruled closed showed clear once a wrong link was undone. A withdrawn ruling of open returned in the same way.

**Found by** a model that tested the released program.

**Cause.** A ruling or withdrawal is one record under one id. The other ids saw it only while the link stood.

**Fix.** Reads follow former links too, and an id takes the withdrawals, warnings and limits that cite it. See [the design](../parted-ids.md).

**Test.** `TestARuledWarningOrLimitHoldsForEachIDAfterAParting`, `TestAWithdrawalHoldsForEachIDAfterAParting`.

**Cost.** A harmless value of a parted id needs the other id's partition. No format changed.
