# Warnings first under overload

## The problem

Under load nothing was lost, but nothing had priority. A full store refused closures as often as gauge readings. A returning device's closure waited behind its own outbox.
A rush of uploads held up the queue for 9 to 20 s and alerts for up to 39 s, and neither a slow disk nor an overload raised an alarm.

All figures here are from a machine with a load average of 120 to 700 on 32 cores. They show ratios, and most are of one or two runs.

## At the store

Three stores shared one core. 8,000 gauges each sent eight readings about once a second, and 100 crews sent closures, for 20 s.

| Change, each with those above | Closures refused | A closure's median | Batches of readings saved |
| --- | --- | --- | --- |
| Before | 32%, 35% | 2.4 s, 1.8 s | 35,000, 33,000 |
| A small batch that finds no room is read, and one with a warning has a pool of its own | 11%, 3%, 6% | 2.1 s, 2.3 s | 14,000 to 20,000 |
| *Lost:* a call makes way after 200 ms only if some other has been that quick | 0% | 1.0 s | 8,000 |
| *Lost:* that, with refusals held for 2 s | 0%, 0% | 0.9 s, 0.5 s | 9,000, 14,000 |
| **Kept:** calls stop making way once the quickest takes 0.8 s, and refusals are held | 1%, 2% | 0.5 s | 23,000, 16,000 |

The wrong guess was that a pool would be enough. No closure then got a 429, but they failed with 503. A call that has taken 200 ms makes way for the next, on the view that it waits for a lost replica.
In an overload all do, so 2,048 got in at each store. Calls between stores then timed out, writes went to a second and a third writer, and no majority confirmed the time.

The first cure was too strict. With few calls inside, the writers' batches were small, and quick refusals brought the gauges straight back: two thirds of the processor went on refusing them.
Holding a refusal slows a caller that ignores `Retry-After`. The old threshold for that was 3,000 refusals a second, which a small store never reaches, so it is now relative to what the store serves.

The aim of under 1% was missed. In the run that was traced, the closures that failed met a store whose lease had lapsed.
**The cost** is a third to a half of the routine batches that such a store saved. Reading a batch for warnings took 11% of the processor in the run with most refusals.
A limit has a lower priority than a warning, because the example treaty's `load_amps` is a limit by the rule, and a utility's meters would fill the pool.

**Cheap refusals of reads were not achieved.** [A generator](experiments/overload-reads.go.txt) offers reads at a fixed rate, whatever the answers. One core answers about 2,750 a second, at 360 µs each, and a refusal costs about 100 µs.
Over half of that is `net/http` and two system calls. To keep four fifths of the rate at four times capacity, a refusal may cost 24 µs, which is about what those calls alone take. At 12,000 offered, 500 were answered before. The lost variant with held refusals answered 900, only because the generator ran out of connections, and at 4,000 offered it answered fewer than before. The kept one has not been timed on reads.
So that target needs callers that obey `Retry-After`, as the Go client does, or a store that leaves requests unread. To refuse ahead of the routing layer might save a fifth, and was not built.

## Uploads wait for judging

A list waits until all that is saved has been judged, and a busy fact is judged again with all its claims. So a store saves several times faster than it can keep its verdicts current, and each read left a larger backlog for the next.

| Option | Result |
| --- | --- |
| Always judge as uploads come | Not built. A storm that nobody watches would pay for judging each fact hundreds of times. |
| Slow the writer that is behind | Not built. Its peers would eject it as slow, and write in its place. |
| Hold uploads by the age of the oldest unjudged | Reckoned only. Nothing limits the burst that follows each quick round. |
| **While the queue or feed is followed, judge in rounds, and hold uploads by what a round has cost** | Chosen. |

A followed replica allows as many unjudged records as it can judge in half a second, and at least 8,192. Its receipts ask for a rest in proportion to the excess, and each store's gate keeps an upload's room for that long. A writer that has been ejected is not heeded.

With 150 devices uploading to three stores on two cores, the longest waits fell from 9 and 19 s to 0.9 s for the queue and 1.5 s for an alert. The first figures are an earlier study's, in which 3.1 million reports got in within 30 s. Now 660,000 did.
**So while somebody watches, a rush of routine uploads takes several times as long.** A warning inside a large batch waits with it. The first read after a minute with no follower still waits for the whole backlog.

## Out of an outbox

If over 4 KiB waits, the Go client and the field agent first send the warnings, and then the limits that may be tighter. Each takes the earlier reports on its fact along, and the first batch is small enough for the store's pool of warnings.
Nothing that speaks of other reports passes one that may be home-only, on any thing. A refused batch used to be retried within one call for up to 30 s. The device now chooses afresh after each refusal, so a closure that is made meanwhile passes it.

The other way was for a store to save only the warnings of an upload that it refuses. That would serve every client, but each refusal would cost the reading of a whole upload.

It costs two more readings of a long outbox, one more call, and one fetch of the treaty an hour. Half of the drill's devices set `InOrder`, so that it checks both ways. Its uploads therefore make more calls than under release 0.4.0.

## Alarms

`overloaded` at first needed refusals in every period of 5 s. Callers that are refused together return together, so a steady overload had quiet periods, and the test never raised it. Only a lull of 15 s now ends one.
`disk_slow` goes by a running mean of the write-ahead log's commits, in which one long pause counts for little.
