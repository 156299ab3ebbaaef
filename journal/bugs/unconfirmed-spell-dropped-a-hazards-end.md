# A webhook never heard which hazard had ended while answers were unconfirmed

**What.** A `--home-only` webhook had been told of a home-only closure, which ended while answers were unconfirmed. It got only a count, and held the closure for good.

**Found by** two models acting as testers, on the real programs.

**Cause.** The webhook was sent nothing home-only meanwhile, and its account dropped the case all the same.

**Fix.** The account keeps every named case whose end may not be described, and a later message names it. Such cases wait behind all others.

**Test.** `TestAHomeOnlyHazardThatEndsWhileUnconfirmedIsNamedLater`.

**Cost.** Its end is counted in two messages.
