# The busiest store

## The problem

On 499 machines, [ten storms had not merged after 600 s](a-thousand-machines.md#why-ten-storms-did-not-merge). The importer of a busy partition had all but stopped, and its profile was lost.

At that size the busiest thing has 8 million reports a side. Its two facts keep about 690,000 and 520,000 claims, of which 28,000 and 42,000 are live.
Stamps from a 36-hour outbox are 43 minutes wide, and most tellings of a gauge's bulletins differ, so neither kind can be frozen.

## One store's share, on one machine

[A patch](experiments/one-stores-share.patch) of `378fd30b` keeps only the busiest partition of ten storms and three others: 18 million records a side, from 500,000 sources. The stores make those records themselves, since one machine cannot hold the devices.
So the drill's check does not apply, and only the stores' digests are compared. Each network had one store with one thread, as six would not fit in memory.

    FILL=D.fill GOMAXPROCS=1 entente drill --scale 10 --sources 20 --stores 1 --gateways 1 --step 36h --link fibre --writes 400 --drop-every 30s --memory 3GiB --profile --dir D

Those partitions' true share is 150 writes a second. The 400 stand in for a slower core. Verifying the records takes 12 s, and judging them once about 7, so the floor is 19 s.

The machine was shared and its load varied widely. Each figure is of one run, from one snapshot, and no run was repeated three times.

| Link | Build | Merge | Reads, 99% |
| --- | --- | --- | --- |
| `fibre`, so with no summary | Before | 77 s; 131 s under heavy load | 22 s, and 4 failed; 30 s, and 306 failed |
| | After | 45 s; 50 s straight after that second run | 6.5 s; 7.5 s; none failed |
| `storm`, so with a summary | Before | 1 million of 36 imported at 90 s, and 18 at 145 s. It gave up on live gateways, as on the 499 machines | |
| | With the first fix below alone | 28 million at 145 s | |
| | With all of them, under heavy load | **5 million at 145 s, and 12 at 190 s** | |

The last row was not explained. The machine then had six times more work than cores, and it was not run again. None of the runs with a summary was taken to its end, so such a store may still be slow over a link that needs one.

## The causes

| Cause | Evidence | Fix |
| --- | --- | --- |
| **Each read of a fact on a summary fetched 10,000 of its inputs,** to mark its digest for a later ruling. If there were more, it threw them away | 22% of the store's time, and much of the collector's 15%; 239 MB of live copies | A fact with over 1,000 inputs gets no mark. A ruling made on its summary gets a 409 once the records have come |
| **An audit took the only core in the middle of a merge,** and voided every cold map | 17% of the store's time, and 20 s in which nothing was imported | No audit begins in a merge |
| A merge counted as over 5 s after its last block, though one pass can take longer. Layers were then merged, and lost their maps | Each busy fact was mapped four times | A pass or judgement that is under way keeps the merge on. A partition is not tended within a minute of its last large block |
| Urgent work and verdicts always went before an import, and patches bring both without end | By reading the code | Bulk work has a turn after yielding for 2 s |
| The busiest store has several times the usual backlog and the usual share of the links, so its forecast always asked for a summary | The 499 machines | Among 32 stores or more, one whose links bring 256 KiB a second for each core takes none unless its backlog needs five minutes |
| A read that a crossing overtook judged its fact whole, and a hearing could not use maps made after its snapshot | By reading the code | Such a read keeps the maps, and a busy fact keeps its last two sets |
| Reads of a whole thing did not take turns or share a judgement. And a turn that had mapped an import for 4 s rested for 8 | The rests showed in the times of the judgements | They do, and a rest lasts half a second at most |
| Each imported claim was sought in the map of each of 30 layers | 7.6% of the store's time | One sieve of all the maps' ties: 3.3% |
| Imports used up a fact's headroom, so writes counted its pile again | 2% | Only home's records count |

Only the first fix was timed alone. The shares are from profiles.

## What was not built

| Option | Why |
| --- | --- |
| Remembering a busy fact's verdict between reads | It has ten writes for each read |
| Sending a busy importer's reads to its other replicas | Each makes the same passes, and the merge waits for all three |
| Making the mark at the replica | It hashes the id of each of home's inputs, frozen ones too |

## Calls on one core

With one thread, Go looks at the network only every 10 ms while bulk work runs, and a call waits that long at each step. Two cures were timed in turn with no change.
Each of 11 parts of a drill was held to one of four cores, with three stores a side, at `--scale 0.02 --link fibre --writes 150`.

| | Merge, s | Writes, 99% in ms | Stores' core-seconds |
| --- | --- | --- | --- |
| No change | 8.2, 5.1, 5.8 | 2,884, 2,753, 2,785 | 21, 13, 15 |
| Three spare threads, as larger stores have | 17.3, 16.5, 14.4 | 422, 422, 223 | 46, 44, 39 |
| No change | 6.3, 6.5, 6.7 | 3,080, 3,146, 2,916 | 16, 17, 17 |
| Bulk work stops each millisecond until the network has been polled ([patch](experiments/breathing.patch)) | 8.9, 11.3, 10.2 | 1,229, 1,327, 1,442 | 24, 28, 26 |

Both buy a shorter tail with a much longer merge, so neither was kept. With spare threads, 13% of a profile was in preemption, probably because the collector spins while it waits for a thread that has no core.

## Wrong guesses

- That judging a busy fact again and again was the main cause. Sittings had held that to 6%. Showing and copying its inputs cost far more.
- That spare threads would be free on one core.

## What is left

A read of the busiest fact still judges its 28,000 live claims. Reads took a third of that store's time on the 499 machines, in one storm as in ten. In one storm, two thirds of that was too small for a sitting.

In the last store's profile on the 499 machines, repair spent 6% fetching blocks that already waited for the core, and tending took 8%. [A patch](experiments/repair-beside-a-queue.patch) ends both.
It was in the run of one storm, which was slower than the one before. So no gain is shown, and it was left out.
