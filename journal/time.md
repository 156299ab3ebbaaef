# Time: a median of clocks, not one store's counter

## The problem

The starting design made an era one store's monotonic counter, tracked by the others, with a new era whenever that store
died or was found to be off. Reading it against the promises raised three doubts:

- Every restart, pause or freeze of that one store costs an era. Each era is a new policy version, a crossing with every partner, and
  claims that the picture cannot prune.
- A freeze shorter than the followers' uncertainty goes unseen, and after a jump of 30 days that uncertainty is over 15 minutes.
- Followers that may each be 200 ppm off cannot convict a reference that is 500 ppm off, yet such an era is outside the cone.

## Options

Only the last was built, so there are no measured numbers for the others.

| Option | Why not, or why |
| --- | --- |
| One store's counter | The doubts above. |
| The same, handed over on failure | Two stores could both take over one era, so it needs consensus. |
| Ideal time since the era's zero, with no reference | Nothing ever narrows the interval: 52 s wide after 36 hours. |
| **The median of a committee's clocks** | Any majority brackets a median, with no assumption about rates. A clock may move toward the median without changing it, so correcting and rejoining need no agreement. |

The price: with one of three members dead, the other two cannot tell who drifts, so they cannot steer. When they are 250 ms apart they
start a new era. Two clocks 20 ppm apart would do that every 3.5 hours.

Measured on real processes (the table is in [internal/model/timeline/README.md](../internal/model/timeline/README.md)): through a kill, a restart, a pause, a freeze, a 2% drift and
an advance of 30 days, the network stayed in one era. Of 5,672 readings none failed, none missed the real time, and the slowest took 11 ms.

## Smaller decisions

**The cone is 400 ppm a side.** The bound of 200 ppm is on each clock against true time, and two networks can err in opposite directions.

**A token is never carried forward by the issuing store's clock.** That would make it fresher, but one fast clock could then sign a time
from the future. An upload's reply follows a majority round, so its token is fresh anyway.

**A cap needs the stamp itself as evidence.** The first sketch had the origin sign its reading together with a hash and a tick that the asker
claimed. Then any partner could invent a tick, keep the answer for a year, and cap a year of honest stamps. Now the proof is a
receipt that the origin signed, and a reading that names the receipt's hash.

**Ceilings** were added for what a cap cannot reach: an origin behind a relay, one that does not answer, and an era that has ended.
Waiting for the origin would have stalled the import. A ceiling gives its signer no power that lying about its own clock does not.

**Routes through third networks always take the weakest bound.** Taking the strongest where they agree is tighter, but agreement would have
to be decided for every instant, and a wrong decision is a wrong "provably later".

## What went wrong

The random test first checked only majority readings, and passed. Adding floors to it failed 96 of 400 seeds
([the bug](bugs/floor-from-one-store.md)). With that fixed, 1 of 600 failed ([the bug](bugs/crossing-with-a-stale-era.md)). The first
guess at the second, that the wait between eras had kept a split era alive, was wrong. After the fix, that seed and 200 others passed.

I had assumed that a median of mostly healthy clocks runs at a healthy rate. That holds only while they are close together
([the bug](bugs/faulty-clock-as-median.md)).
