# A cut-off store mapped a home-only place

**Found by** a model acting as tester, on real processes.

**How it showed.** A revoked reader was refused a home-only fact, and got its place from a tile of over 2,000 things.

**Cause.** The check looked at the listed things, and such a tile has only cells.

**Fix.** A tile notes whether any thing that it counted is home-only.

**Test.** `test/doubts` `TestACutOffStoreWithholdsOnlyWhatIsHomeOnly`.

**Cost.** Such a tile is refused.
