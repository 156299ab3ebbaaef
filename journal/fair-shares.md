# Fair shares

## The problem

[The first gate](admission-and-failover.md) kept a crowd of devices from drowning a store. It was one queue, for writes only, and these went past it:

| What happened | What others saw |
| --- | --- |
| One source uploaded over 100 connections | 40 of 52 single reports refused; the median took 2.1 s |
| 16 slow uploads were a fifth of the way through 20 MiB | They held all 256 MiB for bodies, since room was taken in steps of four times |
| 4,000 idle devices, at stores that may open 1,024 files | No write saved, and no merge |
| One caller looped on a wrong code | 92 of 100 good codes refused |
| 3,000 devices returned at once, each its own client | 79,344 probes, 19,032 uploads for 3,000 outboxes, and a quarter of the reports still unsaved after 70 s |

## One rule for every pool

A source gets more only while it holds less than is free. Switches share packet buffers that way (Choudhury and Hahne's dynamic thresholds). It needs no count of
sources and no weights, and always leaves room for a newcomer. Sources that wait take turns. These were considered, and not built:

- **Start-time fair queueing** is fair in bytes, but lets small requests starve a large one, and keeps no room free: a newcomer still waits for someone to leave.
- **A rate for each source.** There was one, of 2 million a second. The flood above never reached it, because the store was full first. No fixed rate suits both a small machine and a large one.
- **`x/sync/semaphore`** has one queue, and cannot be resized.

A caller is refused at once if Little's law says that it would wait over 2 s. Each refusal books the next free moment as its `Retry-After`, so a crowd returns at about the pace at which work ends.
That wait was at first up to 12 s, to which the client adds as much again at random. After [a slow spell](busy-is-not-dead.md) uploads then came back to only 64% of their rate. With at most 4 s they came back to 101%.
The tables below were measured with 12 s. An upload is weighed by its bytes, so that it is refused before it is parsed.

## The client

The client was most of the cost of a rush. With nothing known of a store it waited 20 ms, then probed two stores, each over a new TLS connection, and took a late probe for a dead store.
It also saw only what it had handed to the kernel, which on a slow link is many seconds ahead of the wire.

It now asks the kernel what has been acknowledged, counts the answer's bytes too, and leaves an upload alone for 5 s, which is longer than a store's queue. A heartbeat of `102 Processing` would
let it give up a paused store sooner. That was not built, because some clients and proxies take any 1xx but 100 for the final answer.

| 3,000 devices, 400 reports each; three stores on four cores | Before | After |
| --- | --- | --- |
| Store time for a report, 30 devices at a time | 61 µs | 43 µs |
| The same, all at once | 170 µs | 50 µs |
| Probes, all at once | 79,344 | 2,669 |
| Saved within 70 s | 76% | all, in 32 s |

Tests ran beside the first column, and the store's write path changed between the two, so compare within a column: 2.8 times, against 1.16.
With the shorter wait, 8,000 devices of 150 reports cost 39 µs a report at once, and 42 µs 30 at a time. No merge was running.
At 32 kbit/s the field agent now saves 6,000 reports in 90 s, at 35 bytes each. At 64 kbit/s it saves 320 long ones, of the 353 that its bytes could have carried.

## Ten times too much

One of three stores, each with two cores, was offered ten times its best rate of one kind of call, by up to 4,000 callers that ignore `Retry-After`. Another source made 50 single writes a second. One run each:

| Kind | Best, a second | Flooded | Median refusal | Single writes: median; 99% |
| --- | --- | --- | --- | --- |
| Uploads of 1,000, from 299 sources | 199 | 257 | 12 ms | 53; 266 ms |
| Searches, from 30 | 28, while the picture was still settling | 56 | 4 ms | 13; 45 ms |
| Reads of one thing, from 30 | 11,497 | 9,097 | none | 126; 390 ms |
| Single writes, from 299 | 9,980 | 7,302 | none | 2.7; 3.4 s |

The last two never reached ten times, since 4,000 callers all fit in the queue. In the last, 50 a second is twice that source's fair share, so it queues like the rest.

Throughput holds for the heavy kinds, and refusals are quick. The aim of 100 ms for single writes is met only beside searches. Beside uploads they first took 148 and 357 ms. The guess was that they
waited for the processor, but two thirds of the median was the outbox: they waited for the beat of a rush, once to be handed on and once to be appended. An outbox of their own gave the figures above.
What is left is probably Go's run queue and the shared sync. A narrower window would shorten both, at a price in throughput wherever a disk or a network is slow. That has not been tried.

### A second round

The same trial ([the program](experiments/calls/flood.go)), with the single writes from ten sources. Each cell is the share of the best rate that was kept, and the single writes' median and 99% in ms. One run each:

| Step | Uploads | Reads | Single writes | Searches |
| --- | --- | --- | --- | --- |
| Writes and reads in narrow pools of their own; newcomers first | 82%; 138, 505 | 77%; 6, 300 | 93%; 26, 193 | 66%; 16, 69 |
| One upload stamped at a time | 98%; 135, 458 | 68%; 8, 288 | 93%; 26, 133 | 79%; 27, 95 |
| No brake on single writes | 83%; 144, 391 | 69%; 8, 136 | | |
| That, with one spare thread | 81%; 81, 366 | | | |
| That, with three | 81%; 30, 199 | 58%; 6, 198 | | |
| Four spare threads, with none of the two steps before | 68%; 51, 389 | 53%; 13, 243 | 70%; 78, 332 | |
| Three spare threads again, an hour's other work later | 53%; 46, 475 and 68%; 26, 239 | 32%; 149, 495 and 8%; 241, 744 | 125%; 39, 153 | 62%; 12, 53 |
| Refusals held for a second, past 200 a second | 60%; 30, 469 | 52%; 7, 34 | | 69%; 12, 50 |
| **Past 3,000 a second (kept)** | 90%; 23, 131 | 77%; 11, 86 and 57%; 10, 141 | 87%; 35, 117 | 83%; 10, 32 |

**The aim of 100 ms at the 99th percentile is still met for certain only beside searches,** and reads keep under 80%. The noise is large: the last step changes nothing for uploads, which kept 53 to 90% on the same rules.

Reads could collapse. Refusing 17,000 a second slowed the work, the slower work made more callers not worth their wait, and these came straight back. So past a rate, a source that already has a queue is held for a second first.
At 200 a second that made most refusals of uploads and searches slow, for nothing.

The guess was that the brake delayed single writes, and it made no difference. They wait for Go's scheduler: with packing, judging and the collector on two threads, each of a write's ten or so
wake-ups can cost 10 ms. With spare threads the kernel decides instead, and prefers a thread that has slept. They also raised the best rate of uploads from 283 to 320 a second, and of reads from 12,200 to 16,600.

A narrow pool must not let a few stuck calls hold up the rest, as reads of a partition with no majority would. So a call that has lingered gives up its place, and counts only against a wide pool.

## Devices that return in a merge

8,000 devices emptied outboxes of 300 while their three stores imported 6 million records over a link of 15 Mbit/s ([the program](experiments/calls/rush.go), without TLS).
With the import counted in, a report cost 30 µs when all came at once, and 43 µs at 30 a time, when calls are smaller and the run is twice as long. Every outbox drained, in 15 and 29 s.

The drill's swarms used to hold uploads back for the stores' sake. They no longer do; [the rehearsal](rehearsal.md) has what that took.

## Pages

A list counted its total for every page, so a walk was quadratic. Counts cached for each partition would be useless under steady writes, so the cursor carries the first page's total, and later
pages seek. Enrolments are in the logs and not in the picture; a store keeps each partition's for a minute, for as long as its private logs stay the same.
Ten times the facts now cost 15 times as much to walk, and ten times the enrolments 14 times. A page of 1,000 facts still takes 47 ms, since it opens all 256 partitions.
An export's window starts at its page of each block. It still reads every block and its head, so a small quadratic term remains.
