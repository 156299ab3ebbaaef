# Where the time goes

Each table is of the main job at full size: two networks of three stores, with 60 million reports each, merge over three links of 100 Mbit/s, under 5,000 writes and 1,000 reads a second a side.
All of it ran on one otherwise idle virtual machine of 32 AMD EPYC cores. The drill samples each store's threads from the kernel, so the shares are measured; [its README](../internal/testkit/drill/README.md) says how.
With six stores, "90% had finished" is the same moment as "the last had", so the tail here is the time from half of them to the last.

## The tidy storm, before this round's speed work

This is `4e54cfe2`, with shared ids, on seed 81203. The storm was saved once and merged three times. Every check passed.

    entente drill --scale 1 --seed 81203 --step 2h --sample 500 --dir D --link open --writes 5 --reads 1
    entente drill --scale 1 --sample 500 --dir D --again --link fibre --writes 5000 --reads 1000

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| **The merge** | **22.9 s** | **22.7 s** | **21.8 s** |
| The limit: 878 MB at 300 Mbit/s each way | 11.8 s | 11.8 s | 11.8 s |
| The merge over the limit | 1.94 | 1.93 | 1.85 |
| Import: half of the stores; the last | 17.6; 18.1 s | 17.4; 18.2 s | 16.8; 17.2 s |
| Until then: computing; waiting for a core; sending; waiting for others | 70; 28; 1; 1% | 70; 28; 1; 1% | 70; 27; 1; 1% |
| Verdicts: half of the stores; the last | 19.5; 19.6 s | 19.6; 19.7 s | 18.5; 18.7 s |
| Until then: computing; waiting for a core; waiting for others | 66; 26; 8% | 61; 26; 12% | 69; 25; 6% |
| From the last verdicts until the stopwatch ends, with a first list | 3.4 s | 3.0 s | 3.1 s |
| The stores' core-seconds | 571 | 571 | 547 |
| A write: median; 99% | 24; 96 ms | 24; 84 ms | 23; 75 ms |
| A read: median; 99% | 11; 76 ms | 11; 56 ms | 10; 56 ms |

Time on disk was under half a percent in every phase. Saving the storm took 221 s, of which the stores computed for 58%, and packing took 35 s more.

**The limit** is the wire's time for the bytes that crossed. The processors' own limit is lower: the floors of the stages add up to about a microsecond a report over three replicas, which is under 4 s on 32 cores.

**The machine is busy, and there is no tail.** The six stores, their gateways and the field nodes share 32 cores, and 98% of the stores' time is computing or waiting for a core. The links stand idle for a third of the import.
The last store was a different one in each run. It had fetched no more than the median one, and had taken up to 5% more processor time.

So the remedy is to give each store less to do. The same merge with no traffic and no limit on the link takes 334 core-seconds and 14.0 s. Traffic adds 230 core-seconds, and all three replicas unpack and judge every import.
Release 0.4.0 merged in 19 s, by a stopwatch that ended at the verdicts. By that one, this build takes 18.7 to 19.7 s.

## An eighth of the real storm, before this round's work on it

This is `3448b018` beside release 0.4.0, in turn, on seed 90417. The release was patched to use 32 partitions. Its drill is easier: its linked ids sort alike, and it times no list.
In both, a fault of the drill sent all traffic to ids that no network had, so no read or write met a linked group. The new build's checks passed; the release's outcome was not kept.

    entente drill --scale 0.125 --partitions 32 --workload field --linked 1 --seed 90417 --step 2h --sample 100 --dir D --link open --writes 5 --reads 1
    entente drill --scale 0.125 --sample 100 --dir D --again --link fibre --writes 5000 --reads 1000 --profile

| | Quiet, on `open` | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| **The merge** | **10.9 s** | **40.2 s** | **32.8 s** | **34.9 s** |
| Release 0.4.0 | | 14.6 s | 15.9 s | 15.5 s |
| The limit: the bytes that crossed, at 300 Mbit/s | | 3.5 s | 3.7 s | 3.1 s |
| The last store had imported | 2.1 s | 15.5 s | 13.5 s | 13.1 s |
| The stores' core-seconds, and cores busy | 288; 26 | 1,108; 28 | 919; 28 | 972; 28 |
| A write: median; 99% | 13; 48 ms | 279; 2,032 ms | 438; 1,769 ms | 381; 1,884 ms |
| A read: median; 99% | 12; 26 ms | 116; 721 ms | 141; 623 ms | 133; 795 ms |

The phases' shares were not kept. The machine was full throughout, and traffic took about 20 of its cores. Traffic costs by the second, so the full storm should take about eight times as long.
Smaller runs then found that [sound replicas were taken for stragglers](stragglers.md#every-replica-was-a-straggler), and that [reads judged linked facts whole](busy-linked-facts.md).

## The real storm by stage

These are two runs of a thirty-second of it in eight partitions, with one store a side, on four cores of a busy machine, once both of those were mended. Both passed their checks.
The figures are microseconds of one store for each imported report. The floors are those of the tidy storm, times 1.8 where the work goes by the claim; they are reckoned, and not measured here.

| Stage | Floor | Quiet | Under 1,000 writes and 200 reads a second |
| --- | --- | --- | --- |
| The pass: unpacking; hashing and counting; making and writing claims | 0.11; 0.01; 0.06 | 0.26; 0.08; 0.25 | 0.26; 0.12; 0.31 |
| Judging groups, with their keys and rows | 0.27 | 1.9 | 4.7 |
| Moving claims and rows between linked ids | | 0.5 | 1.4 |
| Merging runs in the background | | 0 | 1.2 |
| Reads | | 0.2 | 3.2 |
| Counting the copies in the backlog, for the list of merges | | 0.11 | 0.13 |
| **All** | **0.5** | **4.3** | **16** |
| The merge | | 5.7 s | 19.7 s |

| Change | Alone |
| --- | --- |
| A backlog's copies are counted by taking out what came before it, and not by reading it again | 1.8 to 0.47 core-seconds, in one profile each |
| A seek passes over names without spelling them | Not timed alone. Seeking was 12% of the eighth's profile, and spelling and comparing about half of that. It [had been tried](cost-of-judging.md#what-failed-or-was-not-built) when seeks were few. |
| A run's index of pages has no pointers, and copies fewer bytes | The cache counts 4.6 MB for eight partitions' indexes, where it counted 7.0. |

**What stands in the way.** The quiet merge's profile is flat, at about nine times its floor, and half of it is judging groups, which all three replicas do. Times 360 million, that is about 1,500 core-seconds, or 47 s of 32 cores with no traffic at all.
Under traffic each status or list makes another round, which copies and judges whole every busy group that has been written to. So 40 s is out of reach on one machine until the third replica borrows groups, and rounds use cold maps.
At full size a store's indexes of pages come to about 150 MB, and its cache holds 96. No smaller drill shows what that costs.

**Not done.** Borrowing has still not been timed alone. On `satellite`, a thirty-second of `field` took 60 core-seconds with one store a side: recoding, restoring and the table 19, the summary 11, judging 10 and the pass 3. None of that was changed.

## The whole real storm

On one machine of 32 cores, `2bd7c262` saved it in 917 s under `--memory 2GiB`, but had not packed and tidied it when the run's 20 minutes ended, so no merge was timed there.
[With a machine for each store](the-real-storm-on-many-machines.md#the-second-run), it merged in 169 s under a tenth of the traffic, against the wire's 18.6 s. Under the full traffic it had not merged after ten minutes. That entry has the table by phase.

## The tidy storm, after that work

This is `db57e809`, on seed 77431, by the same commands as the first table. It did not run in turn with another build, and the host held back 5, 1 and 13 core-seconds of the three runs. Every check passed.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| **The merge** | **24.0 s** | **21.4 s** | **24.7 s** |
| The limit: 850 MB at 300 Mbit/s each way | 11.4 s | 11.3 s | 11.4 s |
| Import: half of the stores; the last | 20.3; 21.1 s | 19.0; 19.4 s | 21.1; 21.4 s |
| Verdicts: half of the stores; the last | 23.0; 23.1 s | 20.8; 20.8 s | 23.5; 23.7 s |
| Until then: computing; waiting for a core; waiting for others | 69; 27; 4% | 70; 26; 3% | 74; 26; 0% |
| From the last verdicts until the stopwatch ends | 0.9 s | 0.6 s | 1.0 s |
| The stores' core-seconds | 614 | 542 | 627 |
| A write: median; 99% | 27; 94 ms | 25; 84 ms | 28; 116 ms |
| A read: median; 99% | 13; 78 ms | 12; 65 ms | 14; 89 ms |

**It is no faster.** The first lists fell from 3 s to under 1, and the import grew by as much. With no traffic and no limit on the link it takes 11.9 s and 297 core-seconds, where it took 14.0 s and 334. So what traffic adds has grown, from 230 core-seconds to 250 or more, and I have not found why.
Saving took 153 s and packing 54 s more, for 4,300 core-seconds.
