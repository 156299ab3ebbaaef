# A sharing rule was said to be in force, and its kind still crossed

**Found by** models, testing real processes. There were six ways.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A store that had missed a kind's first rule gave away 40 of 40 reports | Only the lanes of restricted kinds needed a lease | A store with no lease sends partners nothing | `TestAStoreThatMissedAFirstRuleGivesTheExcludedNothingOfThatKind` |
| 926 reports arrived up to 30 s after the rule, on 1 Mbit/s | Access was tested as a block was cut out, and the gateway sent all that it had been handed | The gateway breaks off the partner's calls, at once and again when the stores' leases have run out | `TestARuleStopsTheReportsThatAreOnTheirWay` |
| `share set --offline`, from a copy that had missed a widening, signed nothing | The folder's own rule said the same already | Offline, a restriction is always signed. Online, the command first reads from a majority | `TestCommandsThatShutOutFailOrTakeEffect` |
| Behind one load balancer, `share set` succeeded with a store paused | It called each store's URL, whoever answered there | One store asks the others at their own addresses | `TestOneStoreNamesThoseThatHaveNotConfirmedARule` |
| `SIĞINAK/1` crossed under a rule for `sığınak` | Unicode's folding keeps Turkish and Greek capitals apart from their small letters | Rules match those too, and keep the spelling by which partners know them | `TestARuleCoversItsKindInTurkishAndGreekCapitals` |
| Stores that restarted on empty disks forgot a rule, a pause, or that a member was dropped | The note in a node's folder had only maps and revocations | It has rules, pauses and treaties too | `TestEmptiedStoresKnowFromTheirFoldersWhatMayNotCross` |

**Cost.** The last survivor of three stores no longer sends its backlog. A first rule restarts the partner's transfers twice.
Reports that an earlier release stored under such capitals stay in the plain lanes, and a partner on an earlier release does not mark those spellings partial.
