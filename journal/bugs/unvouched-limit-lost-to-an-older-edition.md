# A volunteer's more cautious edition lost to an older one

**What.** An officer loaded 200 free beds, and a volunteer the next edition with 3. The fact was settled as 200, in no queue.

**Found by** a model acting as a tester of that day's changes to the rule.

**Cause.** Every clear bulletin with no credible teller lost its issuer's weight, as if it were an all-clear.

**Fix.** It keeps that weight if it is graver than a clear bulletin of its issuer that has a credible teller.

**Test.** `TestALaterMoreCautiousBulletinCountsWhoeverTellsIt`.

**Cost.** Anyone can contest an issuer's clear value with a more cautious one, as with a warning.
