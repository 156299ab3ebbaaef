# Joining opened a road that the joiner had ruled closed, and dropped its former partner's reports

**Found by.** A model acting as tester, on real processes.

**How it showed.** After a network that had run alone joined, its ruling was `unauthorised` and the road settled open. A former partner's closures
stopped counting, and no backup had them.

**Cause.** The history was only the ancestors of the treaty in force.

**Fix.** It also has every treaty that was complete with home's signature; see [the joiner's history](../a-joiners-history.md).

**Test.** `TestAJoinerKeepsTheTreatiesAndPartnersThatItHad`.

**Cost.** Such a joiner's policy version differs from the other members'.
