# A summary's asks told of a paused network's rulings

**What.** A request for a summary named the things and ids in a third network's rulings and repeats, though that network had paused the origin.

**Found by** a model acting as a tester, by reading the code.

**Cause.** Asks left out only home-only claims.

**Fix.** They also leave out the claims of each network that withholds its records from the origin or, through relays, from any member.

**Test.** `TestNoAskComesOfASecretNetwork`.

**Cost.** Such a fact stays queued as `incomplete-summary` until its records come.
