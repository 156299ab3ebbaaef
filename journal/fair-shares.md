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

## The drill still holds uploads back

Its swarms let only 24,000 reports for each store be under way. Without that limit every run passed its check, but the drill was slower in both seeds tried
(`--scale 0.03 --step 2h --link fibre`, everything on eight cores): uploads took 19.7 and 21.2 s against 18.1 and 19.3, and the merge 5.3 and 6.4 s against 3.5 and 4.8. Why the merge suffers is not known. The limit stays.

## Pages

A list counted its total for every page, so a walk was quadratic. Counts cached for each partition would be useless under steady writes, so the cursor carries the first page's total, and later
pages seek. Enrolments are in the logs and not in the picture; a store keeps each partition's for a minute, for as long as its private logs stay the same.
Ten times the facts now cost 15 times as much to walk, and ten times the enrolments 14 times. A page of 1,000 facts still takes 47 ms, since it opens all 256 partitions.
An export's window starts at its page of each block. It still reads every block and its head, so a small quadratic term remains.
