# Written-back closures stopped the summary

**What.** With 80,000 repeats held, 240 closed bridges took 93 s to cross, and not 2 s.

**Found by** a model acting as a tester, on running networks.

**Cause.** Each tier's request carried the original of every repeat, whether or not its thing would have a row.

**Fix.** A first scope's asks are bounded, with those of rulings kept first. Patches ask only about queued facts that have a row, and no more at once than a scope may hold. The bridges then crossed in 8 s.

**Test.** `TestAnOpeningAsksLittle`.

**Cost.** Past that bound, a fact that needs an answer is queued as `incomplete-summary` until the first patch.
