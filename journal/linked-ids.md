# One thing under two ids

## The problem

Two agencies reported one bridge, with the same name and coordinates, under their own numbers. It was closed under one id and clear under the other, and nothing was queued.
The ids hash to different partitions, and a verdict had always been a function of one.

## Where a link lives

| Option | Why not, or why |
| --- | --- |
| A signed table of pairs, as a document | It needs its own transport, about 400 MB on every store for two million pairs, and a new policy version for each change. |
| Place a report by a canonical id | It cannot be undone, and a retry can count in two partitions. |
| **A record under both ids** | Logs, seals, relays, summaries and backups carry it unchanged, and so does a partner on an older release. |

A summary's entry has no sequence number, so the generation that orders a network's statements is in the value.

A switch in the treaty was planned, so that no upgrade would open anything. It was not built. No link exists until the reporting networks sign it, which is the consent that the switch would have asked for.
And an older partner cannot read a treaty with a new key, so the example treaty would have ended that link.

The first rule let a network join any two ids on which no other had reported. That let a partner give an all-clear to an id of ours that had no reports yet. The second asked that it had reported under both itself, so that it could mend a typo in a cut.
That was wrong too. Our crews read the partner's ids, and its word alone let an "open" under one of them end a closure under another. Joining only at home would have given two networks different verdicts on the same records.
So a link needs two signatures wherever there are two members. A typo can still be mended in a cut, by withdrawing the report.

## How lists follow

| Option | Why not, or why |
| --- | --- |
| Join in each read, as twins were | Each page of the queue read every pair, at 47 µs each. |
| Copy the other ids' claims into each partition's layers | About 730 MB a copy, by a model's count. Every part of judging, the checkpoints and the replicas' comparison of pictures would have had to know of them. Not built. |
| **Keep only the group's rows, in sheets over the partition's own** | Judging and digests do not change. One function gives both a single read and a list's row. A change fetches the group's claims again. |

A list first asks every partition for its version. Only where one differs from what it has seen does a replica ask which things changed, compare their labels, and judge their groups again.
Without that first round every store would call every other for each page. A network with no links and no twins stops after it, and it replaces a round that lists made before.

The change feed needed no new cursor: a mirrored row takes its count from the partition's own. That removed the digests of doubts from cursors, and the twins' own join from lists, tiles, exports, totals, webhooks and the status.

## Alerts

A row remembers when its hazard last began or ended. A mirror's first row began with no memory, so `on=cleared` missed a hazard that ended as its id was linked, and `on=hazard` repeated those that stood. It now follows the partition's own row.

That was thought rare. The seeded test for it then failed on six seeds of six, for a wider cause: a mirror is never saved, so every restart lost the memory of all linked ids. The whole feed also missed facts that had gone with an undone link.

| Option for a cursor from another picture | Why not, or why |
| --- | --- |
| Rebuild the group at the cursor's bookmarks | A row rests on several partitions, and their bookmarks are of different moments, the more so between pages. |
| Go by the hazards among the group's claims | A source's "open" removes its own "closed" from the picture. |
| Send every harmless linked fact | Millions of false alerts at each restart. |
| **Look in the logs of the groups that have changed since** | A hazard that was shown is some record's value. It errs only by sending an old alert again. |

Ids with no links had the same hole wherever no bookmark was used: after a rebuild, or a refill under a new policy. Their logs are now read in the same way.

## Comparing mirrors

Replicas compare their pictures by one digest, when they hold the same records. A mirror rests on all 256 partitions, so under traffic two never have the same basis, and that check would never run.
They compare a digest of each thing instead, twice, and judge again those that differ both times while neither side changes. Only mirrors that have changed are compared, and only while someone lists. At first the comparison itself counted as a list, and so would have kept every mirror up to date for ever.

## Bulletins

Taking every step of the rule by id would have lost the point of linking, since each network tells an issuer's bulletins under its own id, and the newer must end the older.
Taking them all together let a bulletin that was withdrawn under one id end the other's hazard. So an issuer is split by id only if it has a withdrawal, or one network has told it under two ids.
Three properties hold on the rule's random facts: withdrawals under a second id end nothing, a fact repeated under two ids weighs the same, and with no withdrawals or rulings an id for each network changes no verdict.

## What a merge costs

These are two alternating runs each of `entente drill --scale 0.004 --sample 2000`, with all twelve nodes on three busy cores.

| | Shared ids | `--linked 1` (8,000 pairs) |
| --- | --- | --- |
| Imported by | 1.7 and 2.0 s | 2.6 and 2.1 s |
| Merge time | 3.1 and 3.7 s | 7.9 and 8.4 s |
| The stores' core-seconds | 7.4 and 8.7 | 19.0 and 20.6 |
| Median read meanwhile | 25 and 27 ms | 50 and 72 ms |

So linking every thing more than doubles a small merge. The full storm had not been timed with links.
In a profile at a scale of 0.01, the mirrors took 9 of the stores' 25 core-seconds, and joining their sheets took 1.2 of those.

Five changes were then made together, and none was timed alone. Batches grow with memory. Each partition's bookkeeping runs on its own core. A pair in one batch is judged once.
A mirror's sheets are joined only past five. A memo is replaced without being decoded.
At a scale of 0.03, with one store a side on three busy cores, the stores' core-seconds for a merge went from 10.0, 10.1 and 11.8 to 9.3, 9.0 and 8.6. Wall times were too noisy to compare.

That is far from enough. One run at a scale of 0.2, on 32 quiet cores and an open link, had imported by 4.7 s and merged by 24.6 s.
A mirror costs about 40 µs for each pair and replica, of which the rule takes about a fifth, and another fifth is on one core. That predicts 5 to 7 s. The next section traces the rest.
Even at 40 µs the full storm needs 480 core-seconds, all of them after the import. To get near the rule's own cost, a linked id must not first be judged alone, and groups must be read in the order of their pages.

A crosswalk of two million pairs loaded in 146 and 226 s, into one store a side on those busy cores. The first list then outlasted its client's 30 s twice, so a mirror's work now goes on when its reader gives up.
After a restart, a status had still not come in 70 core-seconds of each store.

Skipping the write of a thing whose rows have no news was written and dropped untimed. An echo can change a row without being news, so a list could have differed from a single read.

## Why it grew faster than the links

Two million pairs never got a list because of memory. A store with 1 GiB had 907 MB live, of which about 780 MB were the maps of watched and dirty ids and their strings. The collector took 67% of its time.
Those maps are now a hash table with no pointers, of about 60 bytes an id. With 1 GiB, and one store a side on three busy cores, both networks gave the same status 63 s after the load.

A large batch was also quadratic. A round brings 48 MB of claims, but each one read the labels of all the batch's remaining ids, and walked their links again on one core. A round now asks only for as many ids as may fit.

These were changed together, and are told apart only by profile. The figures are core-seconds of six stores at a scale of 0.04, from one run each.
The later run made its mirrors after a restart and the earlier replaced them, which flatters the row for sheets.

| Part | Before | After | What changed |
| --- | --- | --- | --- |
| Reading claims and labels | 5.2 | 3.6 | A batch is the least ids of all partitions, and claims share allocations. |
| Judging groups | 6.7 | 5.7 | A worker takes its bench once. The rule is 2.6 of it, which is the floor. |
| Watches and sheets | 7.7 | 3.2 | Batches are twice as large, and a join leaves a larger sheet alone. |
| Bookkeeping | 2.8 | 1.2 | It hashes no id again, and most of it is on several cores. |
| Collector | 2.1 | 1.0 | |

From the same snapshot, the whole merge took 44.3 core-seconds before and 32.8 after, once each.
The drill's two ids for a thing sort alike, which suits batches in order. Ids that do not will gain less in reading, and were not timed.

### What is left

The aim of 35 s for the full storm is far off. These are single runs at 0.2, on `fibre` under full traffic and 32 cores.

| | Imported | Merged | Stores' core-seconds | Reads: median, 99% |
| --- | --- | --- | --- | --- |
| Linked | 6.1 s | 28.3 s | 751 | 24, 455 ms |
| Linked, with passes, on a second machine | 5.9 s | 39.0 s | 834 | 49, 721 ms |
| Shared ids, on the second machine | 7.2 s | 8.2 s | 171 | 25, 410 ms |

The guess that something serial or locked held the merge up was wrong: 27 of the 32 cores were busy. The mutex profile shows mostly the allocator's lock.
Of the first run's time, reading claims took 100 core-seconds (about a third of it settling partitions for their labels), sheets 79, judging 67 and the collector 87.
That is 140 µs for each pair and replica, against 33 µs on three cores with next to no traffic. Each second of the merge also brings 10,000 more writes, which soil pairs again.

*Passes* were meant to end that feedback. A status that waits for another's catching up then has to judge all that changed while it waited. With passes it finds its dirty ids between the other's batches.
The mirrors' time did not fall, and the merge took longer, though that machine also loaded the links half as fast. Batches were halved in the same run.
It adds reasoning on which a list's freshness depends, and showed no gain, so it is kept only as `experiments/mirror-passes.patch`.

Tuning will not close the gap. Three things would:

- Every new policy judges every group again. A merge that touched 160,000 facts among two million pairs took 98 s on three busy cores for that reason. The partition's own rows use a `shift` to spare most facts.
- A group's rows are written under each id by each replica, after each id was judged alone: four sets of rows where shared ids have one.
- All of it begins only when someone lists, and none of it is saved.

[Mirrors from packed claims](mirrors-from-packed-claims.md) does the first, and times the full storm.

## An older partner

Release 0.2.0 was run as the partner of an upgraded network that proposed a link. Reports went on crossing both ways, and the digests agreed.
It shows each statement as a fact of its own and cannot sign, so a link to one of its ids only warns, and only in the upgraded network.
