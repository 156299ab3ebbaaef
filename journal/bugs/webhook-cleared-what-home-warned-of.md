# A webhook cleared what home warned of

**What.** A named fact got a shareable "open" and a home-only "closed" or "restricted". A default webhook was told that it was open and clear. No release had this fault.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The fix for a closure that was never ended described any such fact as others see it, even where that was less cautious.

**Fix.** It is so described only if others see a hazard or no value, or if home shows it as clear. Otherwise it is counted, and the account keeps it until its end may be named.

**Test.** `TestAWebhookGivesNoAllClearThatHomeLacks`.

**Cost.** While such a case is kept, each look goes through the facts once more.
