# Nothing all to all

## The problem

With 256 stores on one machine, release 0.2.0's median read took 5.4 s, and one paused store held writes up for 2.6 s. Every store called every other for its lease, for spellings and for each upload.
Each wait had been stretched by the size of the network to survive that.

`experiments/many-stores` measures one network of `entente up`, with one thread for each store. Its `count-calls.patch` counts the calls that are served.

## What was changed

| What | Was | Is | Its own gain |
| --- | --- | --- | --- |
| [Leases](leases.md#relays) | Each store polled all | One relay polls for all | An idle store among 48 serves 8 calls a second, against 50. That includes the end of the sweep for spellings |
| The drill's and `up`'s polling | A status from each store, which calls all | Each gives its own replicas, and two a status | Among 96, 0.4 s of a merge follows the import, against 1.8 to 3.0 |
| Waits for a silent store, in stores, rounds of time and the client | Grew with the network | Grow with measured delays and the number of peers awaited, up to the old value | The slowest write beside a paused store of 256 takes 56 to 136 ms |
| The first backfill of spellings | Each store swept all | A relay sweeps, and the rest take its word | 256 stores had not started after 180 s on five cores. They start in 13 to 24 s on 32. Not measured on equal machines |
| Uploads | A call to each writer, and one to each partition about spellings | Two hops through a square; a relay asks about spellings | See below. The two were not measured apart |
| A watch's first import points | Reached the other replicas with repair, up to 2 s later | Spreading them at once was tried and taken back. With it, `TestWhatCannotBeStoredIsNotFetched` failed in 8 runs of 8: one store had yet to hear of a stall when another raised it | Not measured |
| A busy client | Called one store | Calls the thing's first replica | Calls that a store passes on fall from about one a write to none |

Asking only a few stores for a status would have been simpler, and would have changed what the drill times: a store's own status is what makes it judge its replicas.

## Where it stands

| | 0.2.0 | Now | Method |
| --- | --- | --- | --- |
| A read among 96 stores, core-ms | 43 | 3.5, then 1.6 | One network on five cores, 100 calls a second, less idling; two passes. Release 0.2.0 had a partner too |
| A write, likewise | 14 | 13.4 over new connections, then 4.5 | The same |
| The small merge among 96, core-seconds | 148, 152, 205 | 63, 63, 65 | 32 cores, in turn, before rows were decided at their writer and points were spread |
| An idle store's calls a second, among 12 and 256 | 19 among 12, with a partner | 7 and 4 | No partner. A mean: the relay itself serves and makes 190 among 256 |
| The slowest write beside a paused store of 256 | 2.6 s | 56, 110 and 136 ms | 32 cores, 800 writes sent to the other stores |

    GOMAXPROCS=1 entente drill --stores 96 --scale 0.005 --sources 100 --step 36h --writes 100 --sample 200 --link fibre

Loops over all 256 partitions took 2 to 3% of a store that was idle or serving reads, and do not grow with the network. They were left. Most of an idle store's time is the runtime waking for timers and calls.

An idle store took 1.1% of a core among 12, and 1.5 to 2% among 256. There the median write took 7 to 12 ms, and the median read 3 to 4.

With two of 24 stores dead that shared 32 partitions, reads and writes of those partitions' 124 things failed, and none of the other 876 (`experiments/many-stores/two-dead.py`).

## Among 96 stores, measured again

| | 0.2.0 | Now | Method |
| --- | --- | --- | --- |
| A write over new connections, core-ms | 10, 51, 47 | 17, 20, 24 | One network on four cores of a busy machine, 250 calls at 50 a second, less idling; in turn |
| A read after those, likewise | 17, 90, 110 | 10.9, 7.5, 10.8 | The same |
| The median write; read | 225 to 394 ms; 3.5 to 6.2 s | 14 to 73 ms; 6 to 7 ms | The same |
| The small merge, core-seconds | Not run again | 66 before [the waves](leases.md#waves), and 92 after | 32 cores, profiled, once each. The host was contended during the second, and idle stores also cost two fifths more then |

The first run of 0.2.0 idled at three times the others' rate, so too much was taken off it. By the other two, a write costs two fifths of what it did, against an aim of a third, and a read a tenth, against a twentieth. The merge's aim is 47. All three are missed.
The reads' figure includes the checkpoints that the writes before them cause, at about one for every five reads.

I had blamed handshakes for the cost of a first write. A profile with the kernel's time, of writes among 48 stores, gave them 0.6%, though it may have missed the first few seconds.
The runtime's monitor thread took 21%, and putting threads to sleep and waking them 20%. Three files that are rewritten every second or two took 7%. So a store that gets one call a second pays mostly for waking up,
and a write wakes about a dozen: for the time, spellings, its writer, two appends, and the check after saving. Fewer calls would help, and cheaper ones would not.

## The rehearsal

This ran on one machine of 32 cores, so each store had a sixteenth of one.

    GOMAXPROCS=1 entente drill --stores 256 --gateways 12 --scale 0.02 --sources 2000 --step 36h --link fibre --writes 300 --pause-every 10s --drop-every 30s --memory 256MiB

| | Uploads a second, both sides | Outcome |
| --- | --- | --- |
| Each store calls every writer | 4,100 to 6,500 | Stopped after 100 s, with a sixth saved or less |
| Two hops, with rows decided at their writer | 43,000 and 61,000 | All saved. Stopped 17 and 32 s after link-up, **before the merge had ended**. A third run, on a crowded host, did not get past enrolment |

An upload of 600 reports has two or three for each writer. Resting between calls gathers little, since a store has only a few uploads at a time, and the first call to each of 255 stores needs a handshake.

| Option | Outcome |
| --- | --- |
| Devices split their uploads by partition | Not built. It makes the same small calls, from half a million devices that each need 256 connections |
| Longer rests | Not built. They were 1.8 s already |
| **Two hops** | Chosen. A store calls 30 others, each call carries the rows of 16 pairs, and both rests together are 0.9 s. Each row is sent twice |

For the same reason, a client routes by partition only while it makes enough calls to keep a connection to every store in use. The drill's devices never do.

## Why 0.1.0 stalled at 93% of ten storms

That is not known, as no log of the run was kept. The busiest devices upload first, so by arithmetic the last 7% are devices with about 620 reports each, which is the size at which the rehearsal collapsed.
But the same release finished one storm, whose uploads are smaller still, so small calls cannot be the whole cause. The other suspect is the busiest partition. Nearly every upload touches it, and
[0.1.0 nearly stopped](busy-is-not-dead.md) when three stores were slow.

## Questions for many machines

Start the same command on each of 999 machines, with its `--index`. See [the drill](../internal/testkit/drill/README.md). Try a tenth of the machines first, with `--stores 32 --sources 50000 --scale 0.1`.

    entente drill --hosts … --index I --secret … --dir D --scale 1 --sources 500000 --stores 256 --gateways 12 --step 36h --link fibre --writes 5000 --pause-every 10s --drop-every 30s --profile

Then run it with `--scale 10`. [The runs](a-thousand-machines.md) came later.

1. Does a merge among 256 end, and how soon? None has been seen to, in this release.
2. Do uploads keep their rate to the end of ten storms? If not, read `/v1/node` of the busiest partition's replicas before stopping the run.
3. Does the relay keep up on one core that is also merging? If stores say that they may not know of a revocation, it does not.
4. Single writes and reads still go straight to any store, so each ends up connected to all. Are first packets that a real network delays taken for silence?
5. Is a second hop worth its cost among 32 stores? That threshold comes from counting calls, and was not measured.

## Where a small merge's time goes

One merge among 40 stores a side was profiled on four cores of a busy machine, at `--scale 0.002 --writes 40`. It took 80 core-seconds, of which 60 were sampled. No one part is large enough to close the gap to the aim.

| Part | Share of the samples |
| --- | --- |
| The runtime's scheduler | 12% |
| Encoding and decoding messages | 9% |
| Judging | 6.5% |
| Rewriting three small files | 5% |
| Each watch's compressor, mostly in making it and filling its window | 3.8% |

`experiments/many-stores/smaller-compressor.patch` cuts that compressor's tables to a fifth. Neither its time nor its cost in link bytes was measured, so it was left out.

## The aims

Each figure is from the run that its entry describes. None was taken again on the final build of 0.3.0.

| What | Aim | Measured | Outcome |
| --- | --- | --- | --- |
| A read; a write among 96 stores, against 0.2.0 | A twentieth; a third | A tenth; two fifths | Missed |
| The small merge among 96, core-seconds | 47 | 63 to 92 | Missed |
| An idle store's calls among 256, against 12 | Twice | 4 against 7 a second, before the waves. With them the busiest has 1.5 times the lease calls, in a simulated test | Met |
| Two of 24 dead | Only partitions with no majority fail | So it was | Met |
| The slowest write beside a paused store of 256 | 300 ms | 136 ms | Met |
| [A zone dies at the peak](zones-and-health.md) | No call fails; twice as long | None; 1.48 times, among up to 12 stores | Met |
| [Ten of 48 die](self-repair.md#results) | Nothing lost; three copies | So it was | Met |
| [Eight networks](many-networks.md): time for each record | 1.25 times | 1.4 | Missed |
| The same on half the cores | 2.5 times as long | 4.4 times; later not merged in 90 s | Missed |
| [One storm](a-thousand-machines.md) on 999 machines | 12 s; 250 ms | On 499: 14.6 and 21.8 s; 803 and 746 ms | Not run on 999; missed on 499 |
| Ten storms on 999 | Uploads finish; 120 s | On 499: they finish; 215 s | Not run on 999; the merge missed on 499 |
