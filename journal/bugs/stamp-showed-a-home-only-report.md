# A shareable stamp showed that a home-only report exists

**What.** A shareable report crossed with no earliest because of a home-only one of its boot.

**Found by** a model acting as a tester. Two fixes for unordered reports caused it. The same leak in a retry's stamp was older.

**Cause.** The tests for widening a stamp read all of a session's reports, saved or in the batch.

**Fix.** For a shareable report they are given only the shareable ones.

**Test.** `api` `TestAShareableStampShowsNoHomeOnlyReport`.

**Cost.** At home, a shareable aged all-clear with a reading can end a home-only aged closure (`held-all-clear-ends-an-aged-closure`), and a home-only all-clear can hide a shareable renumbered report (`renumbered-closure-is-dropped`).
A record has one stamp for both sides, so any stamp that mended those would show abroad.
