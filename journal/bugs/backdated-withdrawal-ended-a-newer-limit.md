# A backdated withdrawal ended its crew's newer limit

**Found by** a model acting as tester, on real processes.

**How it showed.** A crew with a token an hour old reported 3 t, and `restricted`. It then noted withdrawals of half an hour before. The partner showed a passer-by's 40 t and `open`, in no queue.

**Cause.** Steps 3.4 and 3.5, and a store's widening of stamps, took null to be graver than every clear value. So they saw nothing lifted.

**Fix.** They ask `Rule.Lifts`, which also holds of a withdrawal and a restriction or limit.

**Tests.** `TestABackdatedWithdrawalEndsNoLimitThatMayBeNewer`, `TestAStoreKeepsARestrictionHeardBesideItsWithdrawal`.

**Cost.** A true withdrawal whose order cannot be proved leaves the limit contested, as an all-clear would.
