# A follower kept reports that were never saved

**Found by** a model acting as tester, on real processes.

**How it showed.** A refused batch reached one store, whose change feed gave it out. That disk was lost, and the follower kept 20 all-clears that no store had.

**Cause.** A default read caught up with a majority, and then showed whatever its own replica held, saved or not.

**Fix.** A default read [ends by getting what it may have shown onto a majority](../seen-is-saved.md).

**Test.** `store` `TestADefaultReadShowsOnlyWhatIsSaved`; `sim` `TestWhatOneStoreHoldsIsNeitherSavedNorShown`.

**Cost.** As for [the ruling](ruling-confirmed-from-one-disk.md).
