# A home-only report parted linked ids with no mark

**What.** A third network made a home-only note under a linked id. A fact was then gone in that network, and networks with equal holdings gave two joint digests.

**Found by** a model, as a tester of real processes at `ef412895`.

**Cause.** The note suspended the link at home. A fact that was gone at home was left out of the digest before the group abroad was looked at.

**Fix.** The digest always takes the fact as it is abroad. The id keeps the fact at home, queued, and every fact of such ids is marked `home_only`.

**Test.** `TestAHomeOnlyReportThatSuspendsALinkLeavesTheDigestAndIsMarked`.

**Cost.** A group with home-only reports is judged twice more.
