# A store's withdrawal takes a closed bridge off the map

**What.** A crew placed a bridge as open, and later closed it with no location, citing a home-only report. At home the bridge was closed, and in no tile, box or export of its area.

**Found by** a model acting as a tester, on running programs.

**Cause.** The store keeps the closure at home, and saves a shareable withdrawal of the all-clear. Like any withdrawal, that takes its source's places.

**Still open.** Giving it the note `replaced by a later report` kept the place, on running programs. But that tells a partner in words that a later report exists, and `TestAPartnerCannotTellThatThereAreHomeOnlyReports` allows only a bare withdrawal, so it was undone. Its stamp and number do not tell it from a source's own withdrawal in the same batch.

**Test.** `homeonly` `TestThePlaceOfAThingWhoseAllClearAStoreHasWithdrawn` shows `stores-withdrawal-takes-a-place`.

**Cost.** The closure is in every list that has no box. A later located report places the thing again.

**Since fixed.** The withdrawal [was removed](store-spoke-in-a-sources-name.md), with this test.
