# A network that has lost its data says so

In release 0.1.0, three stores on empty disks found that nobody was left to ask, and called themselves whole. A closed bridge was "nothing has been reported",
a revoked reader was served, and no alert fired. After a rollback of every store there was not even an alarm.

## Where the state lives

| Option | Why not |
| --- | --- |
| Stay old until a restore | A restore needs ready replicas. And an emergency network should take writes |
| A flag in each store's notes | A peer that refills from that store is clean at once |
| **A signed document, declared before the store counts again** | Chosen. Whoever takes its word takes its documents first |

Several stores declare one loss, and a slow one may do so after the restore. So a loss names the incarnations of the disks, an ending names them too, and a late
declaration is born ended. The change feed's cursor carries a digest of those names.

Two of three empty disks count as a loss, though the survivor nearly always has everything: nothing can prove it. Its stale answers stay open to readers.

Stopping reads makes a false alarm costly, and reading the code for those found two:

- A peer that is only starting reported itself as uncounted, as an empty one does. One wipe beside one restart would have been a loss.
- A store on a full disk cannot note its new life, so after the next restart its peers took it for rolled back. Two such stores would have been a loss.
  It now gives the last life's mark until its own is saved.

## Noticing a rollback

The only witness is a partner that hands back reports which no replica has. My first guess was that this proves it. It does not: a report can cross before it is
saved, and one wiped disk then explains it.

| Option | Why not |
| --- | --- |
| Export only what a majority holds | A second round on the path of every new report |
| Excuse hand-backs for ten linked minutes after a refill | A partner could keep such a report, and stop our reads when it chose |
| Excuse all lives that no store saw running | A snapshot of stopped stores knows none of the later lives, and is the usual kind |
| **Ask the store that sealed the block** | Chosen. It once held it. If its disk has not been in doubt since that log's life began, it was rolled back, and so was every peer that would have noticed |

"Every peer" was at first only the replicas of the map in force, which [raised a false alarm](bugs/one-old-disk-taken-for-all.md).

That compares the wall-clock halves of lives, which elsewhere decide nothing. They also told a copy from a rollback, until
[a slow clock hid a loss](bugs/rollback-with-a-slow-clock-declares-no-loss.md).

## Copies

A copy has every key, so only two at once can be told apart. Two eras that both advance looked like the sign, but a slow link delivers an ended era's import
points minutes late. The partner's gateway has better evidence: two processes with one key that keep displacing each other's link. It keeps the one that it met first.
A copy that runs only after the real network has stopped is the same as a rollback, and is noticed in the same way.
