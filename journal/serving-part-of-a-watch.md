# A watch that serves what it can

## The problem

A fault drill raised `import_stalled` for minutes after its last fault, and a slow `node drain` did the same with no fault at all. Three causes met.

1. A store that was not ready for one partition refused the whole watch. The importer then shunned it for every partition, so they moved on together, and the next store refused them for another.
2. A full budget of rosters refused the true ones, so the importer asked stores for partitions that they no longer held.
3. A new map makes every partition unready until its replicas have compared under that map, which takes a round or two. A round fetched all the small partitions that the map had brought before it concluded anything, so
   with slow copying the partitions that had nothing to copy refused writes for as long. `TestASlowDrainHoldsUpNoWriteAndNoImport` confirmed this by failing with only `repair.go` put back.
   Reading that code showed a fourth: a store that restarted during a drain counted as starting until it had copied every large partition.

## The watch

| Option | Outcome |
| --- | --- |
| List unready partitions in `Except` only | Tried. It needs no new message, but the importer cannot tell them from partitions with no majority. It waited 30 s, then 60, and the alarm blamed a majority. |
| Leave a store at once for anything in `Except` | Rejected on paper. A replica with no majority still delivers what it holds, and the importer could settle on one that delivers nothing. |
| End the watch whenever a partition becomes ready | Rejected on paper. A refill would repeat the first offers up to 256 times, on links where those take seconds. |
| `Except`, and a message of its own that names them | Chosen. A bulletin is a CBOR array, so it cannot gain a field while `1d8e3fed` links. That release does not ask for the message, and moves after 30 s. |

A partition that joins later is excepted from the bulletin in which it was looked at, and its offers follow as opening pages. They are never split into `Coming`: a watcher heeds that once in a watch, so a second would give a false point.

## Rosters

| Option | Outcome |
| --- | --- |
| The first roster of each map, up to twice the budget | Tried. Padding that differs in its version or order fills that too. |
| Refuse padding | Rejected: a thousand long store names pad as well. |
| Try every certified store when the roster fails | Rejected. It mends imports only, while drives, seals and inventories go by the roster too, and one wrong guess spoils a whole watch at a `1d8e3fed` store. |
| Evict superseded rosters | Rejected for now. The set of documents only grows, and the file and the gossip rest on that. |
| A reserve for the maps that the partner's stores have named | Chosen. It takes a store's key as well as the root's to spend it, and whoever has both can put any map in force anyway. |

A roster sorts before the word that names it, so `admit` takes a batch twice while a budget is full, and a refusal is forgotten when another map is named. Without the first, the roster was noted as declined for an hour.
About 6,000 true maps still fill the reserve. `roster_refused` stands from 3,000, and the partner's own alarm from 1,500.
