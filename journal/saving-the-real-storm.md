# Saving the real storm

## The problem

`drill --scale 1 --workload field --linked 1` took 26,000 core-seconds to save in release 0.4.0, or 217 µs a report. A seventh of `field` took 70. The aim was 7,000.
Profiles of small storms were flat, so we ran half the storm on 32 cores, and read the goroutines of a full one on 17 machines.

## What was not linear

| Cause | How it showed | Remedy |
| --- | --- | --- |
| Judging linked ids, the sweep and tidying each cost in proportion to all that is held, and came every two or five minutes. | Half the storm ran at 220,000 reports a second for 200 s. From about when a round over the linked ids was due, it ran at 3,000 to 150,000. | They sit out a flood. |
| They also began after 2 s with no writes. The drill's networks wait for each other at each step, so we infer that one's round made the other pause, and begin its own. | Rounds of 10 to 35 s ran back to back. | A flood ends only in a lull, of up to 30 s. |
| One call of a second changed a third of the partitions' writer. For 15 s after that ended, a call of 130 ms did so for four times as long. | Lines printed at each change. The new writer must [search its logs](retries-after-a-change-of-writer.md) for each retry. | Among few stores, a writer must be slow for 3 s more. |
| A writer searched its partitions one after another. Slow uploads then narrowed the window to about ten, and stores stood idle. | Goroutines of the full storm. With `--step 2h`, retries come millions of records late, and the writer remembers under one million. | A slow look uses up to eight cores. A store with many keeps a window of up to 512 KiB. |
| The second network's ids all have capitals. Each store kept two million as strings in maps, and took a read barrier for each that it had not yet seen written. | Those queries were 16 of 345 core-seconds, since each had the picture take in the latest writes. | The names lie in one text. A pointer that is known to be on a majority needs no call. |

## What each change gained

Each figure is of one run. Those on three cores were on a crowded machine, and the two runs of the first rows differed in their batches too, so only a stage's own figure means much.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Asking after a pointer reads only pointers | Its core-seconds, for 2.2 million reports | 16 | 2 |
| A batch's sets share one allocation and one lock | Appending, likewise | 29 | 19 |
| A fruitless look for joins is followed by a rest | Upkeep, likewise | 6 | 2 |
| Those, the index in one text, quick folding, and calls joined up to 4,096 rows | µs a report at `--scale 0.02` on 32 cores. The host withheld more from the first. | 163 | 114 |
| Rounds sit out a flood, and tending comes every 20 s in one | Linked ids; tending, in core-seconds, with one store a side at 0.025 | 22; 14 | 15; 6 |

Joining calls, folding, the spread look and the wider window were not timed alone.

**The cost.** After a flood that nobody followed, the first list of linked ids has the whole flood to judge, until the store has done so in the lull. A slow writer among five stores or fewer is passed over after 4 s, and not 1.
The drill now waits for the tidying that a flood put off, and counts it in the saving.

## A wrong guess

We first only lengthened the rests between rounds, and ended them after 5 s of calm. Half the storm still collapsed, with 1,424 of 5,324 core-seconds on linked ids, on a host that withheld much of its time.
A rest is the wrong place: a pause, a failed round and a round that a supposed merge broke off each began the next by another way. So each round now asks whether a flood lasts.

## What stands in the way

**The last three changes have not been timed at half or full size.** Before them, the steady part of half the storm cost about 100 µs a report, so the aim of 58 is missed.
These are the core-seconds of its first 50 million reports, collapse included:

| Stage | Core-seconds, of 6,866 |
| --- | --- |
| Tending the picture; linked ids | 1,194; 1,119 |
| HTTP, reading, screening and answering | 774 |
| Flushing and joining, on all three replicas | 869 |
| Routing, the writer's own work and appending | 633 |
| The collector | 529 |
| Checks and reviews, of which 242 searched the logs | 492 |
| Calls between stores | 412 |

No stage is over a fifth. To let only the writer pack could save at most two thirds of the joins' 523, or 5%, before the others check its blocks. It was not built.

## The drill's traffic missed the linked things

With `--linked`, the merge's traffic used a third set of ids. Every write made a new thing, every read found nothing, and neither touched a linked group. Release 0.4.0's drill has the same fault.
It now uses each network's own ids. **That changes the workload**, so earlier merges with `--linked` under traffic do not compare with later ones. We did not time one build both ways.

## Time for a store that clients swamp

Under overload, stores refused writes that they had admitted, since "no majority of stores confirms the time". Go has no priorities, so each message between stores waited behind the clients' goroutines. No timer was late, so no wait stretched.
A store now looks at its queue of goroutines, and while that is long it waits four times as long for the time. Three stores shared one core under 8,000 gauges, twice each in turn:

| Closures refused; readings refused for want of the time | Before | After |
| --- | --- | --- |
| Alone on the core | 0%, 1%; 186, 412 | 0%, 0%; 0, 0 |
| Beside three busy loops | 14%, 8%; 927, 527 | 0%, 0%; 0, 0 |

Beside the loops, callers waited instead of being refused, and made fewer calls in one run of two. No run had a lapsed lease, so leases are unchanged.
To put stores' calls truly first, clients' goroutines would have to wait at a turnstile that opens once for each poll of the network. That was not built: it would queue closures with readings, ahead of the pool that tells them apart.
