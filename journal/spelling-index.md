# An index of spellings

## The problem

A read that could be an all-clear first [swept every partition](twins.md#behind-the-barrier) for new names, and each idle store did the same on a timer.
The median read had gone from about 7 ms to 15, and two dead stores of 256 could stop every all-clear. Each store also kept every odd name of the network in memory.

## Options

| Option | Why not, or why |
| --- | --- |
| A shareable pointer, which crosses with the name | It would be counted, exported and shown as an observation, by partners on an older release too. An importer would still have to make its own, for partners that send none. |
| A pointer for each folded name, under a private name of its own | That name must hash to the right partition, which takes 256 digests on average. Not built. |
| **Private pointers, all under one thing in each partition** | Nothing new crosses a link, and no count or digest changes. Replicas cache them by folded name. |

`Store.Save`, the admission of blocks and the vetting of summaries are the three ways in, and each saves the pointers first. A restore goes through the second.
A plain name's index is in its own partition, so the replica that judges it also says whether it is alone: one call, where there were two and a sweep.

## Older names

| Option | Why not, or why |
| --- | --- |
| A record in each partition that says that its index is whole | Every new network would write 256 records before its first all-clear. |
| Check once in each life of a store | A store that restarts during an outage could give no all-clear until that ends. |
| **A note on each store's disk** | A store with no note takes the word of the replicas that it reads. |

The note lists the losses that it came after. A partition that loses its data loses the pointers to names that survive elsewhere, so a new loss starts the backfill again.

## What it costs

- The first report under an odd name needs two partitions. So does its import, and a block waits whole: where every id has capitals, one partition with no majority holds up all blocks that bring new names for it.
  A name that is already held needs only its own.
- The sweep lowered an all-clear's import points to those of the whole network, for the sake of a twin that was still crossing. A store now lowers them to those of its own partitions, which takes no call.
  That is the same with three stores. With more, a new twin could for a moment be behind the label, until [a later fix](bugs/all-clears-point-passes-a-crossing-twin.md).
- A store that does not hold a partition asks it once in a while whether it has any odd name, and for each write if it has.

A first guess was that a store could skip the look-up, and save a pointer whenever its own cache lacked the name. Every store would then save every pointer in each of its lives.
