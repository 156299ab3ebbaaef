# A shelter that closed lost its name

**What.** It left its list, and the alert then gave only its id. A search by name found nothing.

**Found by** a model, as tester, on the real program.

**Cause.** Every attribute with no `gone` was withdrawn.

**Fix.** The name stands if the mapping gives a thing that has gone any value. It is no mark of a renumbering.

**Test.** `TestAThingThatLeavesItsListKeepsItsName`.

**Cost.** None. Names that were withdrawn before stay so.
