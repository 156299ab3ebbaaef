# An old bulletin that is told late still ends a newer closure

**What.** A desk passes on an issuer's "closed", and an hour later the morning's "open" of the same name. The road is clear, in no queue.

**Found by** a model that tested the released programs from outside.

**Cause.** Under one name, a teller's later telling takes back its own graver one, though nothing says which message is the newer.

**Tried, and undone.** In `findDisputed` I made every milder value of the name disputed, unless it was a withdrawal. The road then stayed closed and was queued, and every property of the rule held.
But a true reopening has the same records, so it showed "closed" too, against `TestABulletinsWarningThatIsToldAgainIsHeardAgain`.

**Not tried.** Let the all-clear stand, and flag the warning that it ends in step 4.3, so that the fact shows "open" and is queued.

**Test.** `TestAnOldAllClearThatIsToldAfterAClosureOfItsName` shows it.
