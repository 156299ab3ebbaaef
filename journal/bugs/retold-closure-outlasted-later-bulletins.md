# A retold closure outlasted its issuer's later bulletins

**What.** A bulletin was told as closed, open and closed. Later serials said open, from another boot or shift, and the fact stayed contested and closed.

**Found by** a model acting as a tester. [An earlier fix](bulletin-told-again-after-a-restart.md) caused it.

**Cause.** Step 3.10 looked for a later bulletin only in the session that had told the closure again.

**Fix.** It also looks in the whole network, for a later bulletin that has as high a teller and was first told provably later.

**Test.** `verdict` `TestALaterBulletinFromAnotherBootOrShiftEndsARetoldClosure`.

**Cost.** None that was measured.

**Left open, and [mended since](../ordering-bulletins.md).** `retold-closure-outlasts-its-series`. If only another network tells the later bulletin, the closure holds until it is answered, as any credible hazard does. Step 3 reads one network's claims, and a row gives step 4 no name for a flagged telling.
