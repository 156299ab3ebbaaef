# A loss is no longer argued away

Four known bugs hid a rollback. Three had one cause: a report could cross before it was saved, so when one came back the network asked whether
a single lost disk could explain it. Each answer to that was an excuse (a new disk, a bad block, a store that is away, an earlier loss), each excuse was dated by a wall clock,
and seven files in [bugs](bugs) are excuses that excused too much or too little. The fourth, a rollback that no partner shows, had been taken for unavoidable.

## Only saved reports leave

[The first design](lost-networks.md) rejected this as a second round of calls for every report. Reads have [since paid for that round](seen-is-saved.md), and drives, being reads, already obeyed the rule.
Summaries cover only what a watch has offered. So one place had to change: what a watch offers.

| Option | Outcome |
| --- | --- |
| Ask for receipts after the barrier | The first trial. It adds a round to each bulletin with news. It also gave a point for a partition of which it had left something out |
| Infer the peer's holdings from the barrier's offers | Not built. A peer says nothing of the logs that it lacks, nor which buckets agreed |
| **The barrier's comparison carries the question** | Chosen. It lists the spans that are not known to be saved, and the answer is an ordinary receipt. An idle partition adds no byte, and default reads lose their second round too |

What is known to be saved had been the last frontier confirmed, which a slower caller could set back. A watch would then have offered a span twice, so it is now a union.

At first a store that restarted with no majority in reach offered none of home's reports, where it used to offer all with no point. No test minded, but that is the last survivor of a flood.
So what is known to be saved is kept in a file. Its size follows what is held, so a larger one is written less often, at 8 KiB a second at most. A hash of it would be small,
but one later record would spoil the hash of the newest log, which is the one that matters.

A report that crossed unsaved under an earlier release, and whose only disk was lost, is taken for a rollback if it returns only after the upgrade.

## A store that is away

I expected to delete the sealer's doubt of its own disk, and to only label. But that disk is proven old, and with three replicas the label would have replaced a refusal. So it stays, and
the label covers what used to be a ticket or nothing: five replicas, a sealer that is itself away, a drained store that has not handed over.

A suspicion that only an operator could end would page for every single old disk. Yet the returned block must be stored, since it may be a closure, and the store that is away then repairs it from its peers and seems
always to have had it. It answers as the document arrives, which a repair takes before any block.

## A loss dates the logs after it

A loss excused each life that began before its declarer's. That hid the rollback of a store that had started with no word of the loss, and also of one that had simply run on through it, which no test showed.
Now a store that hears of a loss goes on in new logs, dated after it. The process keeps its life for marks. A retry remembers the life of its first copy: clearing that memory instead
would have raced with a write under way, and matched a retry to another record's position.

With that, the time in a disk's count of bad blocks, the lives that peers remembered, and `reports_returned` are gone.

## Devices

| Option | Outcome |
| --- | --- |
| Compare a token with the network's crossings | Not built. They come back from a partner after a rollback, are published late after a power cut, and relate only 2,048 eras |
| Compare it with the floor in the `time` file | False after a power cut on a full disk, which tells the time for hours and saves none |
| Issue no token past the saved floor | Not built. A full disk would widen every stamp |
| A new format of token that says whether it is backed | Not built. Installed agents read the format byte |
| **Sign a backed token for another purpose** | Chosen. The bytes are as before, and tokens of earlier releases show nothing |

The file keeps the floors of its last 256 eras, and an idle store saves it every 4 s and not every minute, so the blind window is 10 s.

To doubt only the signer's disk, as first planned, declares nothing: it refills from two peers that are as old. So a token goes through the same search as a returned block.
A copy in a test room has the same keys, and its tokens look like those of an era that a rollback took away. It cannot continue an era, though, and a rollback needs a restart after the token. What passes both tests is only suspected.

`TestARollbackIsDeclaredIfAndOnlyIfThereWasOne` draws twelve mishaps that are no loss (power cuts, a wiped or old disk, bad blocks, unsaved reports that die with their disk, cuts) among three networks, and then a rollback.

## Backups

Asking the network whether it held an earlier backup's records failed for a damaged inventory and for a file that no store could open, and each mend broke a nightly job.
A backup's label now has a digest of the network's losses. Within one digest the counts are proof, and across two the earlier file is renamed. So is one whose label is unreadable.
