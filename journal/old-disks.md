# Disks that forget: receipts, hand-over and failed syncs

Release 0.1.0 could lose a saved report with one bad disk, in two ways. Both were shown on real processes before anything was changed.

| Way | Lost |
| --- | --- |
| A store is put back to a snapshot while the only other holder is away. The map changes and settles. That holder returns and deletes its copy | 47 of 200 reports after `node add`, all 200 after `node replace` |
| A store acknowledges a write, is wiped and refills, all while the writer's own sync is stalled. The writer then counts it | A default read missed 21 of 30 |

## A receipt counts only while its disk lives

| Option | Outcome |
| --- | --- |
| A refill waits until every call that could be under way has timed out | Not built. A put may take two minutes, and a stalled local sync has no bound |
| Receipts name the *life* of each peer that has refilled (the first trial) | Mended the case. But a life ends at each restart, so a witness with stale knowledge voids good receipts. And a block that turns out unreadable makes a store refill with no new life |
| **Receipts name incarnations** | Chosen. One ends only when data is lost: a new disk id for the whole disk, a counter for a part. Both are zero until a disk first fails, so a healthy network sends and checks next to nothing |

The trial left out imports, where the importer counts itself in advance and keeps the block last. Its own receipt is now taken after that sync, and can void a
peer's. It then holds a block that no majority has, and would never fetch it again, so it repeats the put.

For documents I expected to need the same fields in the board. Pushing twice is enough, and is five lines: after the first round some sound store of every
majority has them, so a later refill finds them, and an earlier one is overwritten by the second round. It costs a round trip and no sync. Writes cannot afford that.

My first count of receipts recomputed every partition's majority at each answer. That is cubic in the number of stores for a batch that touches them all, so it became incremental.

## A copy is deleted only when a majority has all of it

Holding up the map until every old replica has spoken would stop `node replace` of a dead store, its main use. So the map settles as before, and each
store asks the new replicas before it deletes, and sends what they lack. A drained store then signs that it has handed over, and `node retire` looks for that.
A retired key can no longer call, but its seals verify, so `node salvage` writes the disk as an archive and an ordinary restore brings it in.

What remains: while the only other holder is away, a rollback looks like a restart. The simulation's fault excuses reads for exactly that time.

## A failed sync

Linux marks pages clean after a failed write-back, so a restarted process reads them, syncs with no error, and counts them as held. Writing the tail again would
need room, and would make `entente verify` write. The shelf drops the tail from the cache after its sync, and then reads it. The simulated disk now fails
in the same way. No real device was made to fail.
