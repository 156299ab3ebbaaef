# A retried import was called unchanged from one disk

**Found by** a model acting as tester, on real processes.

**How it showed.** With one store down and one full, an import failed. Its retry exited 0 with "unchanged", and its closures went with the third disk.

**Cause.** A default read caught up with a majority, and then showed whatever its own replica held, saved or not. The importer compared the file with that.

**Fix.** A default read [ends by getting what it may have shown onto a majority](../seen-is-saved.md).

**Test.** `store` `TestADefaultReadShowsOnlyWhatIsSaved`; `sim` `TestWhatOneStoreHoldsIsNeitherSavedNorShown`.

**Cost.** As for [the ruling](ruling-confirmed-from-one-disk.md).
