# A shareable stamp showed that a home-only report exists

**What.** A shareable report crossed with no earliest because of a home-only one of its boot.

**Found by** a model acting as a tester. Two fixes for unordered reports caused it. The same leak in a retry's stamp was older.

**Cause.** The tests for widening a stamp read all of a session's reports, saved or in the batch.

**Fix.** For a shareable report they are given only the shareable ones.

**Test.** `api` `TestAShareableStampShowsNoHomeOnlyReport`.

**Later.** That let one lane hide a report of the other. No stamp depends on another report any more: the rule has [one test of order](../devices.md).
