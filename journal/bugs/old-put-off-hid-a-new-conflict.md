# An old putting off hid a new conflict

**What.** An entry was put off and then settled. A new conflict on that fact was hidden until the time was up.

**Found by** a model that tested the released program.

**Cause.** The entry's mark had only its value, rank and reasons, which two conflicts nearly always share.

**Fix.** The mark also has the leading report. Its source alone would not tell apart two closures by one crew.

**Test.** `TestANewConflictIsNotPutOffWithTheLast`.

**Cost.** An entry also comes back when its leading source says the same again, since the picture keeps nothing that tells that from a new conflict. All entries come back at the upgrade.
