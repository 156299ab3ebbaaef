# One source spent the budget for notes of lists

**What.** In a cut, one source that named ever new feeds spent the share of statements, and no other's load was noted.

**Found by** a model acting as a tester.

**Cause.** The share was by kind of loader, and a statement did not say whose load it told of.

**Fix.** A statement carries a digest of its source's name, which earlier releases ignore. A source may spend three quarters of what the others have left, and its spells lengthen by its own spending alone.

**Test.** `TestSourcesThatSpendAllTheyMayLeaveRoomForAnother`.

**Cost.** 21 bytes in each statement. About six such sources together can still spend nearly all.
