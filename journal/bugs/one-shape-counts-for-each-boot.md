# A source's limits cost it a closure

**What.** An agent that sent a road's line with each report, and rebooted in between, had its closure refused for good from the 25th boot. The road stayed clear. A source at its limit of names or of claims on a fact had its closures put off without end.

**Found by** a model acting as a tester.

**Cause.** Each boot keeps its own shape, and the limits that keep a source within memory took no account of what a report says.

**Fix.** A report that would overload its thing is saved without its shape, and its receipt says so. A retry is saved as the first try was. A warning passes every limit of its source, at a rate that bounds the harm. Counting equal shapes once was not enough: a flood's outline differs each time.

**Test.** `TestAClosureIsSavedOnAThingThatHasNoRoomForItsShape`, `TestASourceThatHasPiledClaimsOnAFactCanStillCloseIt`, `TestASourcesNamesTakeOnlyTheirShareOfMemory`.

**Cost.** Such a thing keeps an older shape. A source can add about 45 MB of short warnings a day past its limits, at each store that it calls, and a large one every 32 s.
