# Timing the picture on real links

[Performance](../docs/performance.md) has the method. Every run is here, in order, and [the last](#the-final-runs) are the ones to go by. The first seven are of the full reference storm, on the same 17 machines, under 500 writes a second a side.
The first had a storm of its own (seed 9201), and the rest share one (seed 9202).

| Links | Build | Urgent things | Picture | Merge | Bytes an observation: summary, all else | Stores' core-seconds | Writes, 99% | Check |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 x `satellite` | The first summary, before `8252293` | 10.2 s | 68.8 s | 365 s | 8.03 together | 7,519 | 451 ms | held |
| 3 x `satellite`, opened after 75 s | `8252293` and the drill's edits | 11.3 s | 48.7 s | | 0.80, 7.08 | 3,448 | 459 ms | not run |
| 3 x `storm`, a gateway killed at 67 s | `0762330` | 6.5 s | 44.1 s | stopped near its end, after 140 s | 0.80 | | | not run |
| 3 x `satellite` | `8e5f751` | 10.1 s | 46.9 s | 276 s | 0.83, 5.00 | 5,509 | 406 ms | held |
| 1 x `thin` | `f7c16fe` | 71.8 s | stopped at 868 s | | | | | not run |
| 3 x `storm`, a gateway killed at 69 s | `d8f6fba` | 15.0 s | 37.8 s | 117 s | 0.79, 5.69 | 2,627 | 721 ms | held |
| 3 x `satellite` | `4b6849a` | 10.5 s | 59.1 s | 253 s | 0.82, 4.83 | 4,719 | 975 ms | held |

Another storm was being saved on the same machines during the last minute of the first run, and during its check.

## What each showed

- **The ramp.** On `satellite` the summary moved 14 MB in its first 15 s, and then 3.0 MB a second, of the 3.75 that the links could carry. With larger first jobs and one round trip less, it was 25 MB.
  The picture gained under 2 s by that, since the last megabyte took 4 s and the status 3 more.
- **History overtook the summary.** On `storm`, 79 of 94 MB had crossed by 15 s, and the rest took 22 s. The six stores had their shares after 12, 14, 17, 18, 25 and 35 s, and each began on the history as soon as it had its own.
  That took the link, and the exporters' cores, from the others. History now waits for the whole network.
- **The table of sources came late,** 20 to 27 s after the summary, and for 25 s the links carried under half of their rate. After that a record took 4.3 bytes, at 74% of the rate.
- **Processor time.** The wire was expected to be the only limit. But a store used 3 to 4 cores for as long as a summary stood. Of one store's 1,170 core-seconds, patches took 174,
  the collector 173, busy facts 103, recoding 91, and the table 77. Each patch reads the whole history of every partition that it touches.
- **New reports fill a thin link.** 500 a second cost about 85 bytes each, as small sealed blocks, which is 40% of what crossed. The link was 88% used, and the summary got 135 KB a second, both ways together.
- **One store never finished on `thin`.** Five had their summaries after 659 to 768 s. The sixth waited for its last tier from 573 s on, while 107 MB of pieces crossed, against 94 for a whole summary.
  The others' patches, for twelve minutes of reports, probably starved it. That was not confirmed.
- **Holding the history back** brought the claim on `storm` from 36.9 to 24.8 s. But the first status then took 13 s, in the rush of the history. Urgent things took 15 s, not 6.5: five stores had theirs
  within 6 s and one after 13. That store had been the slowest in the run before too. With one run each, the machine cannot be told from the change.
- **The last `satellite` run** merged 23 s sooner than the one before, and its picture was 12 s later. The claim came at the same time, 44.5 s against 43.7, but the status took 15 s and not 3.
  Writes were over twice as slow. That run had no profile. But the hosts had become busy: two stores' machines, which had lost 90 and 270 core-seconds to other guests before the fourth run,
  had lost 2,700 and 2,400 by the end of this one. When they lost them is not known, so the later runs may understate the code.

## After the summary was made cheaper

A new rig of the same kind. The reference storm, seed 2410, guided [the tuning](summary-speed.md), which has the runs that were stopped at the picture.

| Links | Urgent things | Picture | Merge | Bytes an observation: summary, all else | Stores' core-seconds | Writes, 99% | New reports cross, 99% | Check |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 x `satellite` | 7.4 s | 36.4 s | 211 s | 0.82, 4.78 | 2,612 | 61 ms | 1.6 s | not awaited |
| 3 x `storm`, a gateway killed at 49 s | 3.0 s | 14.4 s | 95.1 s | 0.79, 5.17 | 1,535 | 85 ms | 3.3 s | held |
| 1 x `thin` | 39.8 s | 521 s | | | | | | not run |
| 3 x `storm`, a gateway killed at 50 s, a later build | 2.6 s | 13.1 s | 95.7 s | 0.78, 5.06 | 1,613 | 114 ms | 1.7 s | held |
| 3 x `satellite`, `field` (seed 2411), cut for 10 s in every 60 | 12.7 s | 89.8 s | | 1.45 until then | | | | not run |
| The same, from its snapshot, a later build | 13.4 s | 80.4 s | 408 s | 1.55, 7.10 | 7,596 | 121 ms | 21 s | held |
| 3 x `storm`, a gateway killed at 52 s, `--memory 1GiB` (peak 993 MiB) | 2.6 s | 12.9 s | 94.8 s | 0.78, 5.49 | 1,582 | 83 ms | 2.5 s | held |

The merge on `storm` misses its 90 s. The table of sources came 25 s after link-up, so 10 s of history crossed as it is stored, and the links then ran at 60% for 10 s while history waited for it. The two links that were left ran at 84%.

## The final runs

All are of `e24fd8c`, on new seeds, each seed on a rig of 17 machines of its own, under 500 writes and 100 reads a second a side. These twelve are all that were made. Every check held, and no call failed. Misses of the three times are in bold.

| Links, and targets | Seed | Urgent things | Picture | Merge | Bytes an observation: summary, all else | New reports cross, 99% | Writes; reads, 99% | Core-seconds | Peak memory | Disk, bytes an observation |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 x `satellite`: 8, 45, 235 s | 7301 | **8.9 s** | 36.9 s | 217.9 s | 0.83, 4.99 | 1.3 s | 70; 53 ms | 2,807 | 1.9 GiB | 19.8 |
| | 7302 | 6.8 s | 34.5 s | 215.6 s | 0.81, 4.87 | 1.8 s | 100; 70 ms | 2,894 | 1.9 GiB | 18.7 |
| | 7303 | 7.3 s | 34.9 s | 216.7 s | 0.83, 4.88 | 1.4 s | 54; 43 ms | 3,068 | 1.9 GiB | 19.2 |
| 3 x `storm`, a gateway killed halfway: 3, 15, 90 s | 7301 | 2.7 s | 13.2 s | **97.8 s** | 0.79, 5.48 | 2.4 s | 56; 42 ms | 1,605 | 1.7 GiB | 19.7 |
| | 7302 | 2.7 s | 13.4 s | **94.3 s** | 0.78, 5.42 | 4.0 s | 197; 129 ms | 1,604 | 1.7 GiB | 18.8 |
| | 7303 | 2.9 s | 13.2 s | **94.5 s** | 0.79, 5.38 | 6.9 s | 68; 52 ms | 1,607 | 1.6 GiB | 19.3 |
| 1 x `thin`: 45, 600 s | 7301 | 43.3 s | 507.5 s | | 0.93 in all, until the picture | 1.9 s | 78; 46 ms | 4,292 | 1.6 GiB | |
| | 7302 | 38.2 s | 508.7 s | | 0.93 in all, until the picture | 2.0 s | 86; 51 ms | 4,221 | 1.6 GiB | |
| | 7303 | 38.7 s | 513.8 s | | 0.95 in all, until the picture | 2.1 s | 82; 49 ms | 4,496 | 1.7 GiB | |
| 3 x `satellite`, `field`, cut for 10 s in 60: 20, 120, 500 s | 7311 | 10.6 s | 82.4 s | 415.3 s | 1.57, 7.17 | 21.8 s | 133; 174 ms | 8,218 | 2.6 GiB | 39.3 |
| | 7312 | 10.9 s | 81.0 s | 414.8 s | 1.57, 7.22 | 21.5 s | 113; 143 ms | 8,229 | 2.5 GiB | 40.7 |
| | 7313 | 11.2 s | 80.6 s | 441.5 s | 1.56, 7.64 | 20.4 s | 137; 174 ms | 8,962 | 2.5 GiB | 41.3 |

    entente drill --hosts … --index I --dir D --scale 1 --writes 500 --sample 20000 --step 1h --seed N [--workload field --drop-every 60s --drop-for 10s]
    entente drill --hosts … --index I --dir D --scale 1 --writes 500 --sample 20000 --again [--kill-gateway | --links 1 --until picture]

The `satellite` merges followed their storms directly. Those on `storm` and `thin` began from the snapshot. On `thin`, rate, delay and loss were lifted five minutes after the picture, so that the history could cross for the check.

- **Urgent things on `satellite`** missed once in three. Two stores there had their offers 0.4 and 0.7 s after the third, and then took 5.3 and 6.0 s over their pieces, where the other four took 4.1 to 4.5. Lost packets are the likely cause, since each costs a round trip, but no packets were recorded.
- **The merge on `storm`** missed each time, by 4 to 8 s. History no longer waits for the table of sources there, which was expected to save 2 s. It saved about 1 at best, and raised the bytes from 5.1 to 5.4. The table would have to be ready when the summary ends.
- **New reports on `field`** take over 20 s at the 99th percentile. That includes the 10 s of each cut.

## The field workload, at a small scale

**Release 0.1.0 could not save a tenth of it** on one machine of 8 cores, in uploads every half hour (seed 9101). It began at 30,000 observations a second, had 7.9 of 12 million after 15 minutes,
and then made under 1,500 a second. It was stopped at 8.2 million, after 20 minutes, the last three of them beside other work. In a profile of the same write path, 60% of a store's time went on decoding blocks to find the copies of retries.
At `7b5a9b0` the same storm was saved in 427 s. So the two are compared at a fiftieth, and the full storm was not tried.

At a tenth, at `7b5a9b0`, over three simulated `satellite` links cut for 10 s in every 60, with all six stores on those 8 cores, the picture took 199 s and the merge 214 s. The wire needed 53 s, so
the processors were the limit. Urgent things were claimed at 12 s, but one's answer made no claim until 112 s. The summary took 1.94 bytes an observation, and all else 14.9. The check held.
New reports took 89 s to cross at the 99th percentile: those saved during a cut counted as history, and waited behind the summary.
With that mended, and patches made less often, the same snapshot gave 31 s for urgent things, 62 s for the picture, 115 s for the merge, and 16 s for new reports (`3946d4a`).
