# Ending the real storm

## The problem

[Shared rounds](shared-rounds.md) made every round end, but the full storm's [still took about a minute](the-real-storm-on-one-machine.md), and callers gave up sooner.
A model studied that storm on 17 machines, with eleven trial patches to `ef412895`. With all of them it merged once, in 260 s, where `ef412895` had not in 609.

## What became of the trials

Those with a file are in `experiments/real-storm`, and apply to `ef412895`. `probes.patch` has the study's log lines.

| Trial | What became of it |
| --- | --- |
| `keep-waiting.patch` | Built in another way, which is below. |
| One round for a status | It was there already. |
| `shared-rounds.patch` | Sharing was there already, for any number of stores. Its memory of the lists that hosts have been judged for [was taken](bugs/hosts-were-judged-again-for-each-call.md). Its wait for lists that are on their way in, and its minute's rest for the background, were not tried. |
| The queue at one store | [Taken](bugs/the-queue-made-rounds-at-every-replica.md), but only while groups are due. |
| Hosts with their backlog | It was there already. |
| `keep-indexes.patch` | Left out. Heads are [a fifth of the size](memory-budget.md#what-grew-with-the-real-storm), and have a cache of their own. |
| `room.patch` | Caches already grow with the budget. More room for garbage was left out: it doubles a store's memory, and its gain was within the noise. |
| `heavy-reads.patch` | Left out. Such reads already [share an answer and take turns](busy-linked-facts.md#sharing-and-turns). |
| `no-hasty-summary.patch` | [Built in another way](bugs/busy-stores-took-fibre-for-a-slow-link.md), since it delayed summaries on slow links too. |
| `more-workers.patch` | Left out. It showed no gain, and rounds already have three quarters of the cores. |
| `fewer-joins.patch` | Left out. It showed no gain, and added 4,000 runs. |
| `inexact-layers.patch` | A twelfth, for the audit. Its new serial numbers [were taken](bugs/audited-group-was-judged-for-ever.md). Labels that differ [already raise no alarm](bugs/pictures-differed-after-an-upgrade.md), and are still compared. |

## Keeping a caller waiting

| Option | Why it won or lost |
| --- | --- |
| A longer timeout | A paused store would pass for a busy one for as long, and no figure is enough for every storm. |
| `102 Processing`, as in the trial | A page's `fetch` never sees an interim status. Every proxy on the way must also know it, and the manual's own cannot be changed by an upgrade. The trial sent it whether or not the work moved. |
| The caller asks the store how its call is doing | Behind a proxy, that question may reach another store. |
| Refuse, with a ticket for the first call's cut | Not built. The rows would have moved on by the time that the ticket came back, and a status must count exactly what it shows. |
| **A 202 whose body has empty lines, and then the answer** | Chosen. It is an ordinary body to proxies and browsers, and only a caller that asks gets one. |

A line is sent only if the work has taken a step: a partition judged or scanned, a batch fetched, a turn taken. A caller counts the steps of the round in hand as well as its own, since it waits for both.
A store that is only asked for hosts' rows counts just the work on hosts. Otherwise two stores that wait for each other would each take the other's waiting for progress, for ever.

A wrong guess was that an export needed no more than that. Its heading is written before its first page, which ended the lines, and the heading alone is too short to be sent. So the first 64 KiB of a stream are held back while the lines go on.

## What was measured

This is an eighth of the storm under the full traffic, on ten cores of an idle machine, with the picture's caches cut to an eighth. The study found that `ef412895` did not end it in 120 s. Each build saved its own storm, and the two merged in turn.

    entente drill --scale 0.125 --partitions 32 --stores 1 --workload field --linked 1 --sample 100 --dir D --link open --writes 5 --reads 1
    entente drill --dir D --again --link fibre --sample 100 --writes 5000 --reads 1000 --memory 25GiB

| The merge; its import | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `2d7673ad`, with shared rounds | 43.1; 11.9 s | 49.0; 13.4 s | 39.6; 10.9 s |
| `8bdd0b6f`, with all this | 54.2; 15.4 s | 70.8; 12.9 s | 39.9; 11.1 s |

Every run ended, and none had a summary. The first of each went on to its check, and passed.
**No gain is shown, and three runs do not rule out a loss.** The later build has other changes too. With one store a side, and the last rounds of each run under 11 s, little of this work acts there.
Its gains were measured only in simulated time: a merge that had not ended in ten minutes now ends, a status on five stores takes 17.6 s for 57.6, and a store that is often short of memory takes a backlog in 21 s for 270.
The full storm has not been run again.

## What stands in the way

- A round still takes about two thirds of the time that it covers, so lists under full traffic wait for tens of seconds even with no merge.
- Each page of an export makes a round of its own while linked ids are being written to. After its first 64 KiB, the Go client gives up on a page that takes a minute.
- A list that waits for a round keeps its place among the store's few scans. Further lists are refused meanwhile, and are not kept waiting.
