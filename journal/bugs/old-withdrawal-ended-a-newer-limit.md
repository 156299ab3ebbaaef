# An older bulletin that was a withdrawal ended a newer one's limit

**Found by** a model acting as tester, on real processes.

**How it showed.** Bulletin 6 set 3 t, and restricted a bridge. Bulletin 5, a withdrawal, was typed in a minute later. Both networks showed a passer-by's 40 t and `open`, in no queue.

**Cause.** Step 4.2 took null to be graver than every clear value, so it guarded only warnings from a withdrawal. The same held for a withdrawal of another series.

**Fix.** There, a withdrawal lifts any clear value but the all-clear. One that is older, or that would end a restriction or limit of another series, leaves that in place and queues the fact. This at first let [a withdrawn limit show](withdrawn-limit-showed.md).

**Test.** `TestOnlyALaterWithdrawalOfItsSeriesEndsABulletinsLimit`. `TestOnlyAsHighATellerReplacesABulletin` had the same mistake, and now takes a limit to be more cautious than a withdrawal.

**Cost.** A true withdrawal under a name of another series leaves the limit in place, in the queue.
