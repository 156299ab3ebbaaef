# Another body's feed of the same name made a list late

**What.** A partner called a list of other things `shelters` too. The county's next list was then late, and its closure was dropped.

**Found by** a model acting as a tester.

**Cause.** A feed's lists were found by their boot, which has no issuer.

**Fix.** Only the feed's own claims date it, and a trace cites its issuer.

**Test.** In `TestNoMishapDropsAClosure`, "another body's feed of the same name makes no list late".
