# One revocation spoilt every summary

**What.** After a source with no shareable report was revoked, no summary had a point or got a patch.

**Found by** a model acting as a tester, on running networks.

**Cause.** The basis hashed the origin's revoked names. It has the name and its alias, and a partner only the alias. The hash also gave the partner something against which to guess the name.

**Fix.** Pieces are made, and their basis hashed, under the policy as the other networks have it.

**Test.** `TestAWithheldNameSpoilsNoSummary`, `TestARevocationThatNamesNobodySpoilsNoSummary`.

**Cost.** A network with such a name prepares each policy twice. Not measured.
