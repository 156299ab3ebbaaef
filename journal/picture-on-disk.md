# The picture lives on disk

## The problem

Release 0.1.0 kept every claim in memory, and rebuilt all of them at each start. A store took 2.7 GiB for one storm, and more for each
storm after it. A write to a busy fact cost all of that fact's claims at the next list, and any revocation judged every fact again.

## The design

Claims and verdicts lie in [immutable runs](../internal/storage/run/FORMAT.md). Four choices kept that small.

**The picture pulls.** The ledger used to push each record in, and the two had to agree through every restart, drop and mend. Now a partition
compares the ledger's frontier with what it has seen, before each read, and fetches the difference. A push is only a shortcut. So one path serves a
restart, a damaged run, a repair from a peer, and a rush of writes, whose pushes are simply ignored.

**Any damage empties the whole partition.** Rebuilding only the damaged run would be quicker, but a partition takes well under a second, and there is then no
state in which sheets and layers disagree. Nothing is synced, for the same reason. A list that meets a bad page goes on from its last key.

**A row is out of date if its label differs.** A label is the sum of the hashes of a fact's records. There is no list of dirty facts to save: a pass goes through the
keys of the layers that are newer than the sheets, and skips those whose labels agree. [Judging once](judged-once.md) rests on the same labels.

**Verdicts have no table in memory.** A few changed rows make a tiny run, which stays in memory and is joined with its like. A view is then just some
immutable runs, and holds up no write.

## What it costs

`BenchmarkMerge` has eight full partitions of the storm: 3.75 million records, 1.47 million claims and 125,000 facts. The machine was shared and busy, so
each comparison below is of programs that ran at the same time.

| Judging every fact | ms |
| --- | --- |
| 0.1.0 | 380 |
| The second rule, on the arrays | 505 |
| The second rule, on runs, as first written | 850 |

So runs by themselves are a loss in time. They are decoded for each judgement, and each row is encoded. The roofline is the rule itself, 300 ms of that.
Later came a table in place of a map for authorities, which had been a seventh of the profile, one seek for each key, and numbers read with no loop.
The last run gave 635 ms, but the machine's load moved the figure as much as any one of them.

Lists lost too. Side by side, a page of the contested list took 117 ms from the arrays and 330 from sheets, and a page of facts 240 and 890. Leaving a row's inputs unread
until it is shown brought the second to 525. The queue could have a sheet of its own, and a page of facts could stop early but for its total.

They also cost disk. The sample takes 8.6 bytes a record for claims and 1.8 for verdicts, and the full storm's runs took 1,350 MB beside 1,100 MB of blocks. That
is 21 bytes an observation, where the aim was 14. A claim takes about 16 bytes, and keys, labels, tellers and the digests of notes add the rest.
A dictionary of claims' shapes, and a clock offset for each teller, might save a fifth. [Packing the claims in bits](packed-runs.md) came later.

## Under traffic

All the tuning above was done on quiet merges, and at a fifth of the storm or less, where the whole cost 1.06 times 0.1.0's core-seconds. That hid the worst case. The full storm on `fibre`
under 5,000 writes and 1,000 reads a second a side took [25 to 37 s against 14 to 18](merge-beside-0.1.0.md).

One profile of it (seed 9047, on a machine that had other work), of 549 core-seconds:

| | Share |
| --- | --- |
| Settling partitions | 25% |
| Collecting garbage | 16% |
| Reading facts | 13%, of which 8 are large facts judged whole |
| The importer's pass | 10% |

That profile led away from the main cause, which was [how often each fact was judged](under-traffic.md).

## Wrong guesses

- **Each run names its own tellers,** so that it can be sent to another replica. That looked free, and is at full size. At a tenth of the storm a run has one teller for three
  claims, and finding them by name was a seventh of the picture's time. A run that is built here now leaves its table in the cache, and an old row is read without it.
- **A device's clock was stored against its stamp's label.** The two can be years apart. Against the first clock in the run, claims went from 9.5 to 8.6 bytes a record.
- **Sweeping verdicts a tenth of the time** was cheap with arrays. With runs each sweep pulls, and reads nearly every page: 16% of the stores' time in an upload. Resting forty times
  as long as it worked was cheap, but after 4 million new facts no status was answered for 30 s. A partition is now also judged once as many records have come as its last pass judged
  claims. That keeps up with new facts, and backs off where the same facts are reported again and again.
- **Scanning the recent table** seemed harmless at a thousand rows. The check for home-only sources does it for each thing written, and it was 4% of the field workload's upload.
- **Counting once through the picture** could not stay, as it would read the disk on each write. A stopgap that doubted every number below a session's highest took a third of
  the stores' time on the field workload, until the ledger came to count by itself.

## Busy facts

The trial's `Warm` and `Arrive` keep cold claims in the run, with a count and a hash. Here they are kept in memory, for facts that are in use, since nearly every write to a busy
fact is from a source that has a cold claim, and would otherwise decode the whole fact to find it.

A source is frozen only if a credible report of its own era is far enough ahead, under every treaty. Coldness across eras is not transitive, so a cold report may be
the one that makes another cold. Within one era that cannot happen, and it is enough to check that the newest credible bounds have not gone back. They are checked both with
and without home-only claims, since the digest is of the second verdict. `TestJudgingTheLiveClaimsEqualsJudgingAll` compares every page of inputs after every arrival. It passed on 200 seeds at its first run.

A fact is not admitted when the room is taken by others in use. Freezing costs more than judging once, so evicting would make a large set of busy facts slower than before.

On a fact with 30,000 sources, a read of 1,000 inputs went from 17 ms to 2.9, and a write with its verdict from 2.0 ms to 0.9.

That was the first design. [Claims now freeze one by one](under-traffic.md#busy-facts), and places too.
