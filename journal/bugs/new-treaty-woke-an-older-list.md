# A treaty that mapped a level woke that loader's older list

**What.** An unmapped source loaded an own feed twice, ending with "open". A colleague loaded today's list, with "closed". A treaty then mapped the level, and the shelter was settled as open.

**Found by** a model acting as a tester.

**Cause.** Today's revision was counted only from the claims that counted, so it was the lower.

**Fix.** It is counted from those of all colleagues who are not revoked.

**Test.** In `TestNoMishapDropsAClosure`, "a list outnumbers an unmapped colleague's, which a treaty may wake".
