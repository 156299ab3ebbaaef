# A list's places did not follow its feed

**What.** A closure stayed at its old place when a junior corrected it. It left the map when it left another list, or came back to its own under an old time.

**Found by** a model that tested the released programs from outside.

**Cause.** Places were ordered by class and stamp, and withdrawn by source or issuer.

**Fix.** A later list's place replaces its feed's earlier places and withdrawals, and only a feed withdraws its own.

**Test.** `TestAListLeansToCaution`.

**Cost.** A summary has no revisions, so an own feed's place may be the older one until its records have come.
