# An answered bulletin muted its issuer's new restriction

**What.** An issuer gave 5 t, a crew later found 40 t, and the issuer then gave 10 t under another name. The bridge was settled at 40 t, low in the queue.

**Found by** a model acting as a tester of the fixes for retold warnings and for limits of another series, which caused it.

**Cause.** Step 3.9 or 4.2 took the new bulletin out for the graver old one, which step 5 then set aside.

**Fix.** A bulletin that is so taken out holds if it restricts the leader, and has a credible teller.

**Test.** `verdict` `TestAnAnsweredBulletinMutesNoNewRestrictionOfItsIssuer`. The drill's model follows the rule.

**Cost.** Such a fact is contested, also when the bulletin is an old one that was told late.
