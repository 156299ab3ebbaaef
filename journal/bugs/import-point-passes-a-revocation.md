# An import point passed a revocation

**What.** A stolen tablet said "open" of a closed bridge in a cut, and was revoked. When the link returned, the partner showed the bridge clear under an import point later than the revocation, and kept it so through the next cut.

**Found by** a model acting as a tester, on real processes, with each network's first store down or with many revocations.

**Cause.** Records and points came by the watch at once. Documents went apart, by the first three stores of the map, and nothing waited for them.

**Fix.** Whoever takes records or a point first takes the documents of the store that gave them.

| Way | How |
| --- | --- |
| A watch | The sender gives a point only within its lease on the documents, and a digest of them when that changes. The watcher exchanges documents before it uses the bulletin. |
| A replica | A put or a summary's piece names the importer's digest. The documents go to disk first. |
| A relay | An inventory is asked of a named store, and counts once that store's documents are held. |
| A drive | The documents are written after the inventories have been taken. |
| `46fe55e` | It gives no digest, so it is asked before each bulletin is used. As a watcher it is given new documents before the bulletin, though at any of its stores, which passes them on within moments. |

Ending a watch whenever the documents change would have needed no digest, but a run of revocations would have starved the import. Letting every store fetch the same documents to the end was tried: 3,000 revocations then held up a link of 1 Mbit/s for over a minute. A store now stands back while another is fetching.

**Since then.** [An inventory names its origin's revocations](relay-withheld-a-revocation.md), so that a relay cannot leave them out.

**Test.** `TestARevocationInACutCrossesAheadOfTheReportsAndTheirPoint`, `TestAnImportPointWaitsForARevocationOfWhatHasCrossed`, `TestAReplicaTakesARevocationBeforeTheReportsThatCameWithIt`, `TestAPartnerThatGivesNoDigestIsAskedForItsDocumentsBeforeEachPoint`.

**Cost.** All reports, closures too, wait for new documents: a round trip or two as a rule, and 32 s behind 3,000 revocations on 1 Mbit/s. With `46fe55e`, each bulletin waits a round trip. A store that cannot reach a quorum of its network gives no import points.
