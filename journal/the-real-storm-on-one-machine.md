# The real storm, on one machine

These are all the timed runs for release 0.5.0 on one otherwise idle virtual machine of 32 AMD EPYC cores and 128 GiB. It held both networks, their links and the field nodes.
Traffic is 5,000 writes and 1,000 reads a second a side, over three links of 100 Mbit/s, unless a row says otherwise. A *fresh* merge follows its storm at once. The others start from its snapshot, with restarted stores.
A run that is not said to have passed its check was stopped before it, to save time. No check that ran to its end failed.

## The full real storm

**It does not merge within ten minutes.** This is `f7bdfa64`, with the default step. Its snapshot was kept in memory, since the disk could not hold two copies.

    entente drill --scale 1 --workload field --linked 1 --seed 52713 --sample 200 --profile --dir D --link fibre --writes 5000 --reads 1000

Two million pairs of ids took 85 s to load. Saving took 641 s, at 187,000 reports a second, and packing and tidying 182 s more. The stores took 18,476 core-seconds, against an aim of 7,000.

| | Fresh | From the snapshot | The same, with `--memory 2GiB` |
| --- | --- | --- | --- |
| **The merge** | **Stopped after 620 s** | **Stopped after 620 s** | **Stopped after 322 s, for lack of time** |
| The last store had imported | 221 s | 184 s | Four of six had not |
| Link bytes by the end | 1.5 GB | 1.4 GB | 1.8 GB |
| One store's long rounds | 15, 115, 72, 55, 57 and 58 s | 113, 70, 57, 63, 51 and 57 s | None had ended |
| Its live heap near the end | 2.1 GiB | 2.2 GiB | The stores logged `memory_short` 188 times |
| Core-seconds in the stores' profiles | 17,774 | 17,801 | |
| Of those: passes over groups | 3,052 | 3,244 | |
| Reading and judging groups for single reads (`Group.Within`); fetching their members | 2,389; 1,617 | 2,635; 1,568 | |
| The collector's workers | 2,834 | 2,746 | |
| Core-seconds that the host held back | Not watched | 3 | 28 |

No check ran, and a merge that is stopped gives no latencies, phases or peak memory. Nor did I record whether a status had been answered. In both long runs, stores raised `overloaded`.

The stores had 29 of the 32 cores busy throughout. Rounds now end, where they were dropped before, but one that only catches up with the traffic takes about 55 s, against 3 to 4 s in a tenth of the storm. That tenth needed seven rounds in a row, and here the import and six long ones had filled the ten minutes.
The import also took three times as long as [with eight cores for each store](the-real-storm-on-many-machines.md#the-second-run). That run had 48 cores for its stores alone, and an earlier build that judged no hosts with their backlog, so neither shows what this build would do there.
A tenth of the traffic was not tried at full size on this build.

## A tenth of it, beside release 0.4.0

Each build saved its own storm once, and the two merged in turn.

    entente drill --scale 0.1 --workload field --linked 1 --seed 31207 --step 2h --dir D
    entente drill --scale 0.1 --sample 500 --dir D --again --link fibre --writes 5000 --reads 1000

| The merge; the stores' core-seconds | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Linked ids: release 0.4.0 | 14.5 s; 373 | 19.3 s; 449 | 15.1 s; 387 |
| Linked ids: `ef412895` | **Not ended after 144 s** | 99.5 s; 2,637 | Stopped after 30 s, for lack of time |
| Shared ids: release 0.4.0 | 54.7 s; 891 | 11.4 s; 258 | 7.9 s; 198 |
| Shared ids: `ef412895` | 8.1 s; 193 | 8.2 s; 202 | Not run, for lack of time |
| Core-seconds that the host held back, in each build's turn | 977 and 798 | 128 and 61 | 2 and 5 |

Every merge that ended passed its check. The first column is not to be trusted, and the second only roughly.
**The release's drill is easier:** its linked ids sort alike, its linked traffic meets no thing, and it times no list. So its first row says little about which build is faster. Only the rows with shared ids are nearly alike, and they are level.

I had expected only the full storm to show the stall, and had planned to spend 45 minutes on it. A tenth under the full traffic shows it in seven, so the remedies were timed on that.

## A tenth of it, as the remedies came

These have the same seed, and `--profile`. The host held back at most 6 core-seconds of any run from a snapshot, and was not watched during the fresh ones. [Shared rounds](shared-rounds.md) explains the changes.

| Build | Run | The merge | Last import; last verdicts | Core-seconds | 99% of writes; reads | Peak, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `8e84cbc7`, with shared reads and rounds | Fresh | 51.9 s | 5.5; 34.0 s | 1,424 | 836; 729 ms | 2,129 |
| | | 50.8 s | 5.5; 31.5 s | 1,379 | 664; 623 ms | 1,902 |
| | 10 reads a second | 24.0 s | 3.7; 17.7 s | 641 | 148; 148 ms | 1,585 |
| | 50 writes and 10 reads | 7.6 s | 2.9; 7.1 s | 190 | 17; 58 ms | 1,219 |
| `c9faa20d` | From the next build's snapshot | 51.8 s | 5.0; 29.0 s | 1,429 | 664; 639 ms | 1,877 |
| That, with the three changes that end in `24089928` | Fresh | 49.7 s | 12.1; 29.7 s | 1,378 | 885; 942 ms | 2,074 |
| | The check passed | 48.3 s | 10.6; 28.8 s | 1,321 | 827; 803 ms | 1,981 |
| `f1bc7427`, with `08d7d078` and `0cb7c2f5` | Fresh; the check passed | 40.0 s | 11.6; 22.8 s | 1,112 | 811; 934 ms | 2,016 |
| | `--memory 2GiB` | 40.0 s | 9.9; 20.7 s | 1,103 | 885; 893 ms | 1,700 |

The wire needs 2.2 s. Until the verdicts, the stores computed for three quarters of their time and waited for a core for the rest.
**Traffic makes the merge over six times as long.** It is on a fixed schedule, so it takes its cores first, and each round has only what is left. The first lists take 17 to 19 s after the last status, since they too wait for rounds.

## The full tidy storm

This is `5d854c63`. The host held back at most 4 core-seconds of the runs from the snapshot. The last passed its check.

    entente drill --scale 1 --seed 68127 --step 2h --sample 500 --dir D --link fibre --writes 5000 --reads 1000

| | Fresh | Run 2 | Run 3 | Run 4 |
| --- | --- | --- | --- | --- |
| **The merge** | **24.6 s** | **19.1 s** | **19.7 s** | **22.7 s** |
| The limit: 857 MB at 300 Mbit/s each way | 11.4 s | 11.4 s | 11.4 s | 11.4 s |
| Last import; last verdicts | 21.6; 23.6 s | 17.0; 18.4 s | 17.7; 19.0 s | 19.9; 21.8 s |
| The stores' core-seconds | 632 | 475 | 496 | 578 |
| 99% of writes; reads | 162; 116 ms | 115; 133 ms | 82; 63 ms | 120; 83 ms |
| A store's peak memory | 2,025 MiB | 1,475 MiB | 1,463 MiB | 1,528 MiB |

Saving took 202 s and packing 43 s more, for 4,743 core-seconds. A store had 2.2 GiB of disk. It did not run in turn with [the earlier build](where-the-time-goes.md#the-tidy-storm-after-that-work), and their ranges overlap, so no gain is shown.

`entente record` then wrote all 120,239,349 reports in 115 s, as 6.1 GB. The stores had `--memory 2GiB` and peaked at 1,569 MiB, and the command took 45 MiB. That was one run, and its file was not verified.

## Thirty networks

    entente drill --networks 30 --hubs 2 --scale 0.025 --link fibre --memory 2GiB --step 12h --sample 50 --seed N [--kill-hub]

| One run each, with its check passing | The merge | Link bytes a delivery | The stores' core-seconds |
| --- | --- | --- | --- |
| `f1bc7427`, with `08d7d078` and `0cb7c2f5`; seed 4412 | 46.1 s | 11.2 | 1,206 |
| `ef412895`, with a hub killed; seed 4411 | 56.4 s | 11.5 | 1,279 |

The second was in the turn in which the host held back 798 core-seconds. I did not note how much had crossed when the hub was killed, and the builds differ, so their ratio of 1.2 is only a rough one.
