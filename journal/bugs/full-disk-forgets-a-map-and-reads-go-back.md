# A full disk forgot a map, and reads went back

**Found by** a model acting as tester, on real processes.

**How it showed.** A store with a full disk took part in a replacement, restarted under the old map, and made a majority with the replaced store. A default read lacked 50 saved closures.

**Cause.** It obeyed the new map in memory, and was counted as having stopped taking the old one's writes.

**Fix.** A comparison says whether the map is on disk, and only such a store counts toward that fence. An old store likewise counts again only once the documents that it refilled are on disk.

**Test.** `store` `TestAStoreThatCannotKeepAMapHasNotLeftTheLast`; `sim` `TestAFullDiskInAMoveTakesNoReadBack`.

**Cost.** No map changes while a majority of some partition's replicas is full or down.
