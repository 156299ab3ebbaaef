# A retried ruling was confirmed from one disk

**Found by** a model acting as tester, on real processes.

**How it showed.** With one store down and one full, a ruling failed, its retry got a 200, and it went with the third disk.

**Cause.** A default read caught up with a majority, and then showed whatever its own replica held, saved or not. The retry found the first try, and wrote nothing.

**Fix.** A default read [ends by getting what it may have shown onto a majority](../seen-is-saved.md).

**Test.** `store` `TestADefaultReadShowsOnlyWhatIsSaved`; `sim` `TestWhatOneStoreHoldsIsNeitherSavedNorShown`.

**Cost.** One more round between replicas for a read of a partition that was written to in the last two seconds; not measured. With one replica down and one full, a partition in which a write has failed gives only stale reads.
