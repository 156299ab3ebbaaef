# The full storm beside release 0.2.0

## For release 0.3.0, beside both earlier releases

A model timed `90576898`, release 0.2.0 (`1d8e3fed`) and release 0.1.0 (`a58d540`) on a virtual machine of 32 AMD EPYC cores that ran nothing else, on the new seed 73519.
The method and the commands are [those below](#earlier-at-08e7b845), but each round began with another build. Every check passed, and no call failed. The runs are in order.

| Build | Merge, s | Wire, s | Core-seconds | Writes, ms: median; 99%; slowest | Reads | Peak, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 24.4 | 11.9 | 662 | 54; 207; 385 | 43; 242; 626 | 1,423 |
| `90576898` | 19.4 | 11.7 | 488 | 25; 75; 179 | 11; 55; 179 | 1,279 |
| 0.1.0 | 14.8 | 11.3 | 347 | 16; 47; 134 | 9; 37; 82 | 2,786 |
| `90576898` | 19.1 | 11.7 | 481 | 24; 71; 188 | 11; 52; 173 | 1,288 |
| 0.1.0 | 14.6 | 11.3 | 340 | 16; 44; 92 | 8; 34; 85 | 2,745 |
| 0.2.0 | 26.8 | 11.9 | 726 | 58; 270; 604 | 47; 291; 691 | 1,487 |
| `90576898`, `--pause-store` | 17.7 | 12.3 | 429 | 23; 70; 527 | 10; 51; 661 | 1,248 |
| `90576898`, `--kill-store` | 17.8 | 12.2 | 400 | 23; 67; 166 | 10; 52; 2,560 | 1,349 |
| 0.1.0 | 14.4 | 11.3 | 335 | 16; 48; 111 | 8; 35; 86 | 2,748 |
| 0.2.0 | 27.6 | 11.9 | 748 | 59; 270; 586 | 49; 274; 598 | 1,457 |
| `90576898` | 19.3 | 11.7 | 486 | 24; 63; 122 | 11; 49; 160 | 1,250 |

A store that is taken out leaves its share of this one machine to the others, which is probably why those two merges are quicker. Separate machines would not gain so.

| `90576898`, by the medians | Over 0.2.0 | Target | Over 0.1.0 |
| --- | --- | --- | --- |
| The merge | 0.72 | 1.25 times the wire's time: **missed**, at 1.65 | 1.32 |
| The stores' core-seconds | 0.67 | A half: **missed** | 1.43 |
| Writes, 99% | 0.26 | A quarter: **missed** | 1.5 |
| Reads, 99% | 0.19 | A quarter: met | 1.5 |
| A store's peak memory | 0.88 | | 0.47 |

| Once each, in this order | `90576898` | 0.2.0 | 0.1.0 |
| --- | --- | --- | --- |
| Saving; then packing | 194 s; 36 s | 316 s; 36 s | 147 s; 29 s |
| The stores' core-seconds | 5,128, or 43 µs a report | Not taken | Not taken |
| The quiet merge on `open` after it | 13.0 s; 321 core-seconds | 12.7 s; 317 | 11.6 s; 248 |
| A store's peak memory through both | 1,903 MiB | 1,774 MiB | 2,886 MiB |
| Its disk then, in bytes an observation | 23.4 | 17.6 | 8.5 |

**The quiet merge is no quicker than release 0.2.0's.** So the gain under traffic seems to come from cheaper calls, and not from a cheaper import. Saving **misses** its target of half the time, at 0.61.

### What checkpoints cost a merge

On the same machine, `90576898` took turns with a build of it that keeps no checkpoints and no seams, at `--scale 0.15 --seed 47061` on `open` under the same traffic.
The medians differ by 1.4%, against a target of 5%, but one run was 12% over.

| | Merge, s | Core-seconds |
| --- | --- | --- |
| With them | 3.88, 4.36, 4.02, 3.90 | 90, 101, 93, 90 |
| Without | 3.88, 3.93, 4.03, 3.84 | 91, 92, 92, 90 |

### Beside ClickHouse

A tenth of the storm merged, quiet and uncapped, in turns on another idle machine of that kind. [The trial of a profile](profile-guided-builds.md#on-idle-cores-it-gains-nothing) has Entente's commands.
ClickHouse 26.7.2 was set up [as before](figures-of-0.2.0.md#beside-clickhouse), on the generator's default seed. In each round it loaded its data, merged, dropped the import and merged again. Entente's stores had just restarted.

| | Seconds |
| --- | --- |
| `90576898`, the merge and the picture alike | 2.10, 1.99, 2.00 |
| ClickHouse, its first merge | 2.42, 2.23, 2.17 |
| ClickHouse, its second | 2.00, 1.93, 1.94 |

Entente's one merge directly after its storm took 2.22 s. So the two are level, and the picture in half of ClickHouse's time is **missed**.
On five busy cores Entente had taken [twice its time](first-replica-first.md#what-each-gains). Release 0.2.0 did not run here, so this does not show that the code closed that gap.

## Earlier, at `08e7b845`

A model timed release 0.2.0 (`1d8e3fed`), `08e7b845` and release 0.1.0 (`a58d540`) on a virtual machine of 32 AMD EPYC cores that ran nothing else, on one new seed.
Each build saved the storm once with its own drill, and then the three merged in turn from their snapshots.

    entente drill --scale 1 --seed 52361 --step 2h --sample 500 --dir D --link open --writes 5 --reads 1
    entente drill --scale 1 --seed 52361 --step 2h --sample 500 --dir D --again --link fibre --writes 5000 --reads 1000

### The merge under traffic

The runs are in order. All nine passed their checks, and no call failed.

| Build | Merge, s | Wire, s | Core-seconds | Writes, ms: median; 99%; slowest | Reads | Peak, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 25.2 | 12.1 | 681 | 56; 252; 569 | 45; 270; 583 | 1,482 |
| `08e7b845` | 17.9 | 11.6 | 448 | 23; 67; 172 | 10; 52; 157 | 1,246 |
| 0.1.0 | 14.1 | 11.3 | 328 | 15; 45; 144 | 8; 34; 121 | 2,749 |
| 0.2.0 | 27.6 | 12.1 | 752 | 63; 287; 659 | 51; 307; 612 | 1,518 |
| `08e7b845` | 19.7 | 11.6 | 491 | 25; 84; 206 | 11; 62; 144 | 1,290 |
| 0.1.0 | 15.8 | 11.3 | 372 | 18; 56; 107 | 9; 42; 111 | 2,782 |
| 0.2.0 | 34.0 | 12.1 | 926 | 93; 598; 1,455 | 74; 483; 1,315 | 1,556 |
| `08e7b845` | 21.3 | 11.6 | 525 | 27; 102; 243 | 13; 76; 251 | 1,329 |
| 0.1.0 | 16.4 | 11.3 | 385 | 17; 68; 149 | 10; 49; 125 | 2,775 |

| `08e7b845`, by the medians | Over 0.2.0 | Target | Over 0.1.0 |
| --- | --- | --- | --- |
| The merge | 0.71 | 1.25 times the wire's time: **missed**, at 1.70 | 1.25 |
| The stores' core-seconds | 0.65 | A half: **missed** | 1.32 |
| Writes, 99% | 0.29 | A quarter: **missed** | 1.5 |
| Reads, 99% | 0.20 | A quarter: met | 1.5 |
| A store's peak memory | 0.85 | | 0.46 |

**Release 0.1.0 was the fastest in every round.** A store's disk holds 18.5 bytes an observation, against 18.3 to 18.7 in 0.2.0 and 8.7 in 0.1.0.

Every build slowed from round to round, so compare within a round. The host's other tenants may be why: over the last two runs of each round, the processors waited 0.8, 7.8 and 11.9 s for the host.
The last figure includes one more run of `08e7b845`, with `--kill-store`. It passed, in 17.0 s and 375 core-seconds, with 99% of writes in 67 ms and of reads in 51 ms. No call failed, and the slowest read took 2.2 s.
A paused store and a series of storms were not timed.

### Saving the storm

Each build ran once, in this order. The stores' processor time was read with `ps` until the snapshot began. The newest drill's own figure was 4,761.

| | 0.2.0 | `08e7b845` | 0.1.0 |
| --- | --- | --- | --- |
| Saving; then packing | 444 s; 39 s | 186 s; 33 s | 154 s; 30 s |
| The stores' core-seconds | 10,466 | 4,757 | 4,826 |
| For each report | 87 µs | 40 µs | 40 µs |
| The quiet merge on `open` after it | 14.9 s; 373 core-seconds | 12.0 s; 293 | 12.4 s; 271 |
| A store's peak memory through both | 1,806 MiB | 1,728 MiB | 2,860 MiB |

A time limit of 560 s stopped 0.2.0's drill after its quiet merge, so that merge is unchecked. The other two passed.
Release 0.2.0 saved another seed's storm in 339 s (below), so this one pair may overstate the gain.

### Did the last changes slow anything?

None was seen to. `f2f813be` and `c948d7e4` ran in turn on a machine of the same kind, and every check passed. A quarter of the storm was saved and merged as above, with `--scale 0.25 --seed 31877`.
The last row is [the small merge among 96 stores](many-stores.md#where-it-stands), with `--seed 31878`.

| | `f2f813be` | `c948d7e4` |
| --- | --- | --- |
| Saving, once | 36.4 s; 1,206 core-seconds | 30.7 s; 978 |
| The merge under traffic, s, of which the wire needs 3.0 | 6.1, 5.9, 5.6 | 5.7, 5.7, 5.5 |
| Its core-seconds | 140, 137, 129 | 129, 131, 125 |
| Writes, 99%, ms | 64, 55, 56 | 47, 69, 57 |
| Reads, 99%, ms | 43, 45, 42 | 32, 38, 36 |
| A store's peak memory, MiB | 898, 919, 888 | 875, 920, 945 |
| Among 96 stores, core-seconds | 97, 66, 62 | 67, 66, 64 |

Single runs of 66 and 92 core-seconds had suggested a regression among 96 stores. The older build alone varies that much.

## Earlier, at `cbf7fb5f`

A model timed `1d8e3fed` and `cbf7fb5f` on an idle virtual machine of 32 AMD EPYC cores, on one new seed. Every check passed.

    entente drill --scale 1 --seed 10853 --step 2h --sample 500 --dir D --link open --writes 5 --reads 1
    entente drill --scale 1 --sample 500 --dir D --again --link fibre --writes 5000 --reads 1000

### The merge

The runs are in order. The wire needed 12.0 s in each, for 7.5 bytes an observation. No summary was sent, so the picture's time was the merge's. The processors waited under a second for the host in each run.

| Build | Merge, s | Urgent things, s | Core-seconds | Writes, ms: median; 99%; slowest | Reads | Peak, MiB | Disk, bytes an observation |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `1d8e3fed` | 29.6 | 26.8 | 807 | 73; 360; 762 | 59; 352; 941 | 1,485 | 18.6 |
| `cbf7fb5f` | 21.2 | 19.3 | 540 | 27; 110; 258 | 13; 95; 231 | 1,238 | 19.1 |
| `1d8e3fed` | 31.6 | 28.6 | 864 | 85; 410; 761 | 69; 414; 884 | 1,496 | 18.4 |
| `cbf7fb5f` | 20.1 | 18.5 | 507 | 25; 81; 190 | 12; 65; 152 | 1,218 | 19.1 |
| `1d8e3fed` | 26.6 | 24.1 | 727 | 62; 303; 726 | 50; 315; 775 | 1,443 | 18.2 |
| `cbf7fb5f` | 21.5 | 19.6 | 552 | 28; 137; 337 | 13; 113; 318 | 1,306 | 19.1 |

By the medians, **every target was missed**. The merge takes 1.77 times the wire's time, for a target of 1.25, and 0.67 of the processor time, for a half.
The 99th percentiles are 0.30 and 0.27 of what they were, for a quarter, which only the second pair met.

Traffic lasts as long as the merge, so the shorter merge also served about 30% fewer calls. That is part of the fall in core-seconds.
These runs do not tell single changes apart. [The pass](import-pass.md) has the roofline, and [judging](cold-claims.md), [the writer's step](ingest-at-the-writer.md) and [scheduling](calls-ahead-of-bulk-work.md) have their own gains.

### Saving

Each build ran once, the older first. The stores' processor time was read with `ps` until the snapshot began, since release 0.2.0's drill does not report it. The newer drill's own figure was 7,404.

| | `1d8e3fed` | `cbf7fb5f` |
| --- | --- | --- |
| Saving; then packing | 339 s; 39 s | 316 s; 22 s |
| The stores' core-seconds | 9,264 | 7,405 |
| For each report | 77 µs | 62 µs |
| The quiet merge on `open` after it | 13.2 s; 330 core-seconds | 12.2 s; 298 |
| A store's peak memory through both | 1,739 MiB | 2,167 MiB |

**The small storm misled us.** At a scale of 0.02, saving took two fifths of the old time. At full size it takes 93%, and four fifths of the processor time.
The new build costs about the same for each report at both sizes. The old one cost at least 125 µs at the small size, so most of what was removed there was probably a cost of each batch, which batches fifty times as large hardly feel.
The full storm's saving was not profiled, and the quarter more memory was not traced.
