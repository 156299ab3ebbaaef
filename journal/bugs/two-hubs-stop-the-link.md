# Two hubs' names stopped all of their network's reports at the partner

**What.** With 256 MiB, two hubs of 5,000 sensors booted 19 times each. All was saved, and then a crew's closure did not cross.

**Found by** a model acting as a tester.

**Cause.** Home gave each source a quarter of the heap for names, with no total, and a partner gives a whole network two fifths. A known witness's new boot was also charged a third more than it takes.

**Fix.** A source with many names gets no more as its network's near nine tenths of what a partner takes. The charges follow what was measured.

**Test.** `TestWhatHomeSavesOfTwoHubsReachesThePartner`.

**Cost.** Large hubs are told to retry sooner.

**Still open.** A partner with less memory can still reach its limit, though [silent names are now freed](../freeing-names.md).
