# An emptied first site declared a loss

**Found by** a model acting as tester, on real processes.

**How it showed.** A network had grown to three sites. The first got new disks, and started before it could reach the rest. All default reads then got a 503.

**Cause.** An empty store starts from the map in its node's folder, which nothing updated on its machine. Several such stores found each other under the first map, declared a loss, and counted.

**Fix.** As for [retired stores](wiped-retired-stores-confirm-reports.md).

**Test.** `store` `TestEmptiedStoresDoNotMeetUnderAMapThatIsPast`.

**Cost.** As there.
