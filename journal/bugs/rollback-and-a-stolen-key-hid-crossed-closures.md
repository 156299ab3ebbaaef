# A rollback and a stolen key hid closures that had crossed

**What.** After a break-in, every store was put back to a snapshot, and the old keys were retired as stolen. The partner's copies of later closures were refused, and the bridges were clear. `--trust-stolen-seals` was refused too, as no loss had been declared.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The refused blocks were the rollback's only witness, and [an earlier fix](rotation-after-a-restore-shut-out-crossed-reports.md) looked at them only after a declared loss.

**Fix.** They raise a suspicion with no such loss too, unless they are provably later than a running store's start. The flag is taken while a loss is suspected.

**Test.** `TestARollbackThatOnlyAStolenSealShowsIsSuspected`.

**Cost.** A forgery that a partner holds has the same bytes. So a thief can take away the all-clears once, until `accept-loss`.
