# A shelter that closed by leaving its list also left the map

**What.** The closure was on no tile, and in no answer with `bbox`.

**Found by** a model acting as a tester, with `entente import`.

**Cause.** The location went with the row's first value. If that attribute had no `gone` value it was withdrawn, which takes a place away.

**Fix.** The location goes with the first value that has a `gone` value, if there is one.

**Test.** `TestAThingThatGoesKeepsItsPlace`.

**Cost.** Under such a mapping, the first list after the upgrade reports two values of each located row again.
