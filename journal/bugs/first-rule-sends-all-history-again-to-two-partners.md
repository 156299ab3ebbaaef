# A first sharing rule sent all history again to two partners

**What.** In a treaty of three, a first rule had its network copy and send all of its history, though both partners held it.

**Found by** a model acting as tester, on the real programs.

**Cause.** The origin goes by a partner's inventory. That left out any log of the origin's that the third member might not have, so the partner seemed to hold nothing.

**Fix.** An inventory lists every imported log whose length its readers may be told.

**Test.** `TestAFirstRuleCopiesNothingForTwoPartnersThatAreUpToDate`.

**Cost.** None. A partner on `cfa23309` still leaves those logs out, and so still causes the copies.
