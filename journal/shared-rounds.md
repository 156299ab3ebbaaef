# Shared rounds

## The problem

[The full real storm](the-real-storm-on-many-machines.md) answered no status for ten minutes under full traffic, and under a tenth of it four fifths of the merge came after the import.

Each list made a round of its own. The rounds' steps took turns, so a second step waited behind the first steps of all later lists, each of which gave it more to do. It was then dropped, since its reader had gone.
`TestStatusesThatWaitShareARoundThatBeginsAfterThem` shows that without any load. It slows each call for labels by 0.7 s, and asks for sixteen statuses under steady writes. None was answered in 30 s.

## Options

| Option | Why not, or why |
| --- | --- |
| Only finish a round whose reader has gone | Each reader would still wait for the rounds of all before it. |
| Let a list use any round that ends after it began | That round may have passed a partition before the list's reports were saved. |
| Let it use a round that began after it did, as that is | Its cut may be the older, and it would skip the partitions that it has seen at that cut. |
| **Lists that wait join one round, which stands for all their cuts** | Where two cuts differ, it takes a version that no partition has, and so asks. A round keeps the turn for rows through both steps. |

Only the last was built.

## Two wrong answers

Both were older than this change.

- **A linked id could be listed without a confirmed report.** A store adds its own later versions to a cut, and noted its hosts' rows as good for those. The hosts' store had judged them for the cut as it began, and did not look again. The next list had just those versions, and skipped the rows. Rows are now noted as good only for the versions with which a list began. Giving the cut a new id would not do, since a store's own version may count a report that no other replica has yet. A race on seven stores had 3 wrong lists in 446 before, and none in 1,919 after.
- **A status could miss a report on a linked id.** Statuses share a partition's count if it began after they did. One that was still waiting for its round could so take a count of older rows. The test above found it, in some of its first ten runs.

## Hosts were never judged with their backlog

[That](hosts-at-the-partners-id.md) is left out if many of a partition's lodgers and statements have changed. A refresh pass took each key that it walked for changed, and the policy that comes with a merge has new skews, so it walks them all.
A log of each pass showed 23,400 changes against 15,500 things due, in every partition. So all three replicas judged every group after the import, on half of their cores, and visited every lodger too. No test had a policy that reached every key.

A pass now notes only the keys of new layers and rows. These are of one run each, of a thirty-second of the storm in eight partitions, on six very busy cores.

| For one partition | Before | After |
| --- | --- | --- |
| Things visited in its first pass | 15,500 | 7,800 |
| Facts judged by the replica that borrows | 23,400 | 300 to 1,400, if both offers had the hosts |

Rounds also got three quarters of the cores, as other bulk work has, and fetch their guests between batches of labels. Neither was timed alone.

## A status made two rounds

A status ends by asking for the versions again, to see whether its joint digest stands. That call carried the status's cut, so every replica made another round first. No profile shows that, since the work is a round's usual work. It was found by logging each query that awaited one.

## What it gained

These are merges of a tenth of the storm, under 5,000 writes and 1,000 reads a second a side, with every node on one machine of 32 cores. Each row has the changes above it, and other work landed between the rows.

| | The merge | Its import | Rounds at a store | 99% of writes |
| --- | --- | --- | --- | --- |
| Before | 99.5 s; not ended after 145 s, on a noisy host | 8 s | | 705 ms |
| Shared rounds | 51.9, 50.8, 51.8 s | 5.0 to 5.5 s | 8 or 9 | 664 to 836 ms |
| Hosts with their backlog, more cores, and labels in batches | 49.7, 48.3 s | 12.1, 10.6 s | 10 | 830 to 885 ms |
| One round for a status | 40.0, 40.0 s | | 7 | 811 to 885 ms |

The third row's gain is within the noise, and it makes the import look twice as long, since judging now shares its cores. It is kept because that work no longer waits for a reader, and one replica in three is spared most of it. In one run each of a thirty-second, under 150 writes a second, groups took 33.9 core-seconds without it and 29.4 with it.
On six very busy cores the last change showed no gain: 28.1 and 27.5 s, against 25.0 s without it.

**The aim of 1.25 times a plain merge is far from met.** With shared ids that tenth takes 8.1 s. None of these figures is of the full storm.

With `--scale 0.004 --writes 50 --reads 10 --crosswalk undone` on six busy cores, rounds took about 17 s, and the merge had not ended after 155 s even with shared rounds. A seventh of their time went into following chains of former links for facts that then had no use for them.
Without that, and with one round for a status, it ended in 43 s from its snapshot. The rule is only a twenty-fifth of that case's work, and seeking guests nearly a quarter.

## The floor of a round

Under traffic the drill's statuses and lists make seven rounds in a row at each store. Each judges again every group that was written to during the last, and the busiest things always are.
These figures are of that tenth, with shared rounds alone.

| Writes and reads a second | The merge | Its rounds | Core-seconds in passes over groups |
| --- | --- | --- | --- |
| 50 and 10 | 7.6 s | One long one, of 3.8 s | 84 |
| 5,000 and 10 | 24.0 s | 6.2, 3.1 and 2.2 s, and then about 1.4 s each | 227 |
| 5,000 and 1,000 | 51.9 s | 10.7, 7.5 and 6.0 s, and then 3 to 6 s each | 349 |

So the later rounds cost more than the storm's own, and slow down as reads take the cores. That work has no single cause. Of 324 core-seconds of amending in the second row, the rule took 94, seeking 56 and joining guests' runs 39.

## What stands in the way

- A group is judged on all its attributes, though a write changes one.
- A guest of under 1,024 claims is decoded and written again whole for each write to it, and again in each join.
- A status that comes before the background has reached a partition judges its hosts without borrowing.
- After an undone crosswalk, each id is judged with up to 64 others. Those lie in other partitions, so remembering what one pass has read would seldom help. A former link would have to bring only the rulings and warnings that outlast it.

## Wrong guesses

- That the undone crosswalk was slow because each id reads a busy one in place. That does not show in its profile.
- That a test with many lists would show the starvation. A store admits only two of one source's lists at a time, so only statuses pile up.
