# Two hubs' names stop all of a network's reports at its partner

**What.** With stores of 256 MiB, two hubs of 5,000 witnesses each booted 19 times. Home saved everything. The partner stopped importing, and another crew's closure did not cross.

**Found by** a model acting as a tester.

**Cause.** Home allows each source's names a quarter of the heap, with no total. A partner allows the whole network two fifths. A recent fix caused this: [fbccc13](one-sources-names-take-all-memory.md).

**Fix.** None, for lack of time.

**Test.** `TestWhatHomeSavesOfTwoHubsReachesThePartner`, which is expected to fail.
