# The figures of release 0.2.0, and of the builds that led to it

[Performance](../docs/performance.md) has today's. Every run here passed its check. The targets are those of the time, and misses are in bold.

## Release 0.2.0

The full storm at `2815dbe`, in turns with `46fe55e`, on an idle machine of 32 AMD EPYC cores that ran both networks, their links and the field nodes.
The later sections are of `46fe55e` or before it. [Another entry](cost-of-0.2.0.md) says which fixes cost what.

    entente drill --scale 1 --seed 9481 --step 1h --sample 20000 --dir D --link open --writes 5 --reads 1
    entente drill --scale 1 --sample 500 --dir D --again --link fibre

| | `46fe55e` | `2815dbe` |
| --- | --- | --- |
| Saving the storm, once | 212 s | 437 s |
| Merge on `open`, quiet, directly after it, once | 6.8 s | 13.4 s |
| Merge on `fibre`, under traffic | 13.2, 13.2, 13.7 s | 25.2, 34.3, 36.5 s |
| Its stores' core-seconds | 272, 267, 295 | 685, 925, 976 |
| Writes, 99% | 75, 68, 81 ms | 274, 451, 606 ms |
| Reads, 99% | 53, 42, 58 ms | 295, 442, 533 ms |
| A store's peak memory | 1,145 to 1,206 MiB | 1,432 to 1,499 MiB |
| Status facts queued; settled but wrong, of 20,000 | 12.1%; 2.8% | 12.2%; 2.8% |

The machine was virtual, and its host was busier in the last run of `46fe55e` and the last two of `2815dbe`.

## On one machine, beside release 0.1.0

The full storm at `8615a0d`, in turns with release 0.1.0, on an idle machine of 32 AMD EPYC cores that ran both networks, their links and the field nodes. The seed was new.
Each merge began from a snapshot, unless said. *Traffic* is 5,000 writes and 1,000 reads a second a side.

    entente drill --scale 1 --seed 9351 --step 1h --sample 200000 --dir D --link open --writes 5 --reads 1
    entente drill --scale 1 --sample 500 --dir D --again --link open --writes 5 --reads 1 --restart
    entente drill --scale 1 --sample 500 --dir D --again --link fibre

| | Release 0.1.0 | `8615a0d` | Target |
| --- | --- | --- | --- |
| Merge on `open`, quiet | 11.0, 10.2, 10.7 s | **5.4, 5.5, 5.5 s** | half of 0.1.0's |
| Its stores' core-seconds | 242, 220, 231 | **130, 132, 130** | half of 0.1.0's |
| The same, directly after the storm, once | 13.1 s; 283 | **11.5 s; 185** | |
| Merge on `fibre`, under traffic | 15.2, 14.7, 15.0 s | 13.3, 13.3, 13.2 s | 1.25 times the wire's 11.8 s |
| Its stores' core-seconds | 352, 342, 351 | 269, 278, 276 | |
| Writes under traffic, 99% | 42, 44, 55 ms | **58, 57, 50 ms** | 50 ms |
| Reads under traffic, 99% | 33, 34, 45 ms | 38, 39, 36 ms | 50 ms |
| The slowest call | 130 ms | 264 ms | 1 s |
| Link bytes an observation | 6.9 | 7.3 | |
| A store's disk, bytes an observation | 8.4 | **17.6** | 14 |
| A store's peak memory, with no budget set: quiet; under traffic | 2.5; 2.7 GiB | 1.0; 1.1 GiB | |
| Restart of a store | 10.2, 10.6, 11.5 s | 0.4, 0.5, 0.4 s | 2 s |
| Packing during the cut, core-seconds | 2,862 | 5,178 | |

Release 0.1.0's restart includes up to 2 s of its drill's own backoff. Why the merge directly after the storm is slower than one from its snapshot is not known.

Of that storm's status facts, 11.6% were queued, 2.5% settled but wrong, and 0.32% false all-clears. Of its numeric facts, 3.3% were queued.

## Untidy data, and later storms

Both networks ran on one machine of 8 cores, quiet, on `open`, at `e2ddc4e`. Its speed varied by a quarter between runs. Release 0.1.0 was given the same generator, and [could not save](timed-runs.md#the-field-workload-at-a-small-scale) a tenth of the `field` storm.

    entente drill --workload field --scale 0.03 --step 1h --writes 0 --seed 8801 --dir D [--again]

| `field`, at 0.03 | Release 0.1.0 | `e2ddc4e` | Target, for the full storm |
| --- | --- | --- | --- |
| Saving the storm | 251 s | 88 s | |
| Merge | 13.9, 13.7, 13.2 s | **4.7, 4.7, 4.2 s** | a sixth of 0.1.0's |
| Stores' core-seconds | 99, 96, 93 | **30, 30, 26** | a sixth of 0.1.0's |
| A store's disk, bytes an observation | 21 | **39 to 41** | 26 |

On `open`, the full `field` storm was merged once, at `8615a0d`, with each store on a machine of 4 cores, 500 writes a second a side, uploads every half hour and `--memory 1GiB`. It took **84 s** and **1,348** core-seconds.
Writes waited **256 ms** at the 99th percentile, a store's disk took **40** bytes an observation, and its memory peaked at **1,171 MiB**, past its budget. The reference storm's merge stayed under 1 GiB.

On stores that are short of processors, a `field` merge over `fibre` sometimes asks for summaries that it does not need, and then takes four to five times as long.

With `--scale 0.03 --step 2h --storms 4`, the fourth merge took 1.35, 0.89 and **1.44** times as long as the first, for a target of 1.4, and **1.7** times at 0.05. Peak memory was **1.29**, **1.26** and 1.12 times the first's, for a target of 1.25.
A restart took no longer. Judging grows with the claims that are held.

## Beside ClickHouse

A tenth of the storm, quiet and uncapped, in turns on one machine of 8 cores, at `8615a0d`. ClickHouse was embedded, with three copies a side, and shipped parts that it had packed during the cut.
It had names coded as integers, and no TLS, signatures, time intervals or contested facts. Its harness is not in this repository.

| | Seconds |
| --- | --- |
| ClickHouse | 4.6, 5.0, 4.5, 4.7 |
| Entente | 4.6, 5.0, 4.1, 4.5 |

The two are level, and the goal of twice its speed is **missed**. [NATS, PostgreSQL and Parquet](figures-of-0.1.0.md#beside-other-systems) were measured only beside release 0.1.0.
