# Mirrors from packed claims

## The problem

With every thing under [two linked ids](linked-ids.md), a fifth of the storm merged in 28.3 s, against 8.2 s under shared ids. The aim is 35 s for the whole storm.
Mirrors cost 140 µs for each pair and replica, and every new policy judged every group again.

## The roofline

Six replicas judge two million pairs each. Under shared ids the merge takes 21 s and 540 core-seconds. In 35 s, 28 busy cores give 980, of which the longer traffic was guessed to take 110.
That leaves 27 µs for a pair and replica. Decoding a pair's 22 claims, judging them and writing its rows once take about 8 µs on one core.
So the aim needs a mirror within about three times its floor, made exactly once.

## Options

| Option | Why not, or why |
| --- | --- |
| Small batches, one for each worker, that look up the other id | About eight pages are read for each id, which by estimate is 25 µs. Not built. |
| One replica judges a group, and sends the rows | Each replica must judge for itself. |
| Save the mirror | It spares a start, but not a merge or a crossing. The watches would have to be saved too. Not built. |
| Cold maps for groups | A map is made for one id's claims, and pooling can thaw them. Not built. |
| Give a link's own row a hash that no crossing changes | Perhaps 5% of the merge, but it changes the picture's digest. Not built. |
| Join the mirror's sheets in the background | That only moves work past the stopwatch. |
| **Large batches of claims that stay encoded, unpacked one group at a time** | A claim waits as about 11 bytes, not over 100. One function still gives both a list's row and a single read. |

## What changed

| Change | Before |
| --- | --- |
| A *parcel* holds clips of the runs' bodies. A *clerk* unpacks one group into room that it reuses, so a batch is up to four times as large. | A batch was decoded into one shared map, of about 8 KB a pair. |
| Labels are read from the verdicts as they stand. An old label only has its group judged once more. | Every round settled every partition, with its busy facts. |
| Each entry of a mirror carries a hash of what it shows, and is written only if that differs. | All of a thing's entries were written each time. |
| A memo's usual parts are not in CBOR. | |
| Sheets are joined at the end of a pass. | They were joined past seven. |
| A crossing marks only the groups that span eras. A revocation or a cap marks those that the layers' sieves lead to. A label covers the place, so a thing that a policy moves is found like any change. | Every policy marked everything. |
| A reader gives up its turn between finding dirty ids and judging them, so readers who come together share a pass. | The second judged all that had changed during the first's pass. |

The last is the idea of `experiments/mirror-passes.patch`, with one counter in place of its bookkeeping. If anything has put in doubt what a reader followed, it follows again.

These were made together, and none was timed alone. `BenchmarkMirror` timed one later step: reusing graphs, pairs and statements took allocations from 23 a pair to 4, and the time only from 23.9 to 23.2 µs, on a busy core.
The guess that allocation was most of what remained was wrong. The profile is flat, and the rule is a quarter of it.

These are three runs each, in turn, from one snapshot at a scale of 0.05, on `open` with 100 writes a second and four cores of a busy machine. The later build also has other changes.

| | Before | After |
| --- | --- | --- |
| Merged | 44.7, 30.8, 29.1 s | 34.2, 23.6, 29.1 s |
| Stores' core-seconds | 150, 107, 102 | 115, 82, 88 |
| The mirrors' part, by profile | 39.5, 29.8, 30.8 | 25.2, 23.2, 24.7 |
| A store's peak memory | 1,273, 1,222, 1,240 MiB | 818, 806, 845 MiB |

## The full storm

These are single runs of `cfa1b61e`, on 32 idle cores. The earlier code was not run at this size.

    entente drill --scale 1 --linked 1 --seed 46217 --step 2h --sample 500 --dir D --link open --writes 5 --reads 1
    entente drill --scale 1 --linked 1 --sample 500 --dir D --again --link fibre --writes 5000 --reads 1000 --profile

| | Imported | Merged | Stores' core-seconds | Reads: median, 99% | A store's peak memory |
| --- | --- | --- | --- | --- | --- |
| `open`, quiet, directly after the storm | 17.9 s | 49.8 s | 1,311 | 10, 21 ms | 3,102 MiB, the storm included |
| `fibre`, under traffic | 26.1 s | **81.5 s** | 2,155 | 22, 195 ms | 2,134 MiB |
| `storm`, under traffic | | **Stopped after 420 s** | | | |

The first two passed their checks. In the second, all twelve nodes restarted and were ready for link-up in 34 s.

The third's limit covered its start and its check too, which took about 100 s in the second. Its output was lost, and all that is known is that 25 cores were busy on average.

A run at 0.05, on one `satellite` link with a twentieth of the traffic and four busy cores, did not stall. It took a summary, had imported by 77 s, and merged by 98 s.
Each store that was looked at made a whole pass on the summary, and most made one or two more as the history replaced it. The policy did not change.

The full run may have been more than slow, though this is only reasoned. A client waits 30 s for a status. When it asks again, it waits for any pass in progress, and then needs all that was written meanwhile.
At 10,000 writes a second that has all the busiest things. If those two passes take over 30 s, no status comes until the traffic falls. Imports and reads of one thing use no mirror.
[Mirrors in a merge](mirrors-in-a-merge.md) follows this up.

`90576898` later ran the merge on `storm` to its end, on 32 idle cores, with `--seed 58243` and no profile. Saving took 319 s, packing 63 s, and both 10,325 core-seconds. Each merge ran once and passed its check, and no call failed.

| | Imported | Merged | Stores' core-seconds | Writes: median, 99%, slowest | Reads | A store's peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| `open`, quiet, directly after the storm | 15.8 s | 43.3 s | 1,169 | 5, 26, 36 ms | 11, 25, 25 ms | 3,322 MiB, the storm included |
| `storm`, under traffic | 132 s | 202 s | 5,408 | 121, 1,049, 2,469 ms | 86, 737, 2,794 ms | 2,568 MiB |

On `storm` the wire needed 100 s, and urgent things were in by 3.8 s. Although 152 MB of summaries crossed, the picture was whole only when the merge ended, 70 s after the import.

## What is left

The aim is missed by more than twice. Of the second run's 2,077 core-seconds of samples, the mirrors took these:

| Part | Core-seconds | µs for a pair and replica |
| --- | --- | --- |
| Finding what changed | 41 | 3 |
| Packing, with labels | 118 | 10 |
| Unpacking, and reading statements | 135 | 11 |
| The rule | 129 | 11 |
| The rest of judging a group | 100 | 8 |
| Writing sheets | 141 | 12 |
| Joining them | 76 | 6 |
| All | 740 | 62 |

Judging each id alone took another 238, and the collector 177.

The roofline was too kind. With all 32 threads busy the rule costs 11 µs a pair, not 6. And the import alone took 26 s, which leaves 9 s, or about 20 µs a pair.
Tuning will not reach that while a mirror is a second pass over every claim. A linked id would have to be judged only in its group, as its blocks arrive, and the picture's digest would have to cover groups.

With every thing linked, nearly every group spans eras, so a crossing still has nearly all judged again.
