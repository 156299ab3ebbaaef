# Building with a profile

It **is not shipped**. Small runs on busy cores suggested a large gain, and [runs on idle cores](#on-idle-cores-it-gains-nothing) showed none.

## The problem

[A call](cost-of-a-call.md) and [a saved report](saving-large-batches.md) cost eight to ten times their floors, and their profiles are flat.
In saving a storm at `--scale 0.025`, no function of our own took over 2% by itself. Go's profile-guided optimization suits such a program, and had not been tried.

## The trial

The profile was of that storm on seed 71, with its merge under traffic counted three times. It took 330 kB.

    entente drill --scale 0.025 --step 12h --seed 71 --sample 50 --dir D --link open --writes 1000 --reads 200 --profile
    go tool pprof -proto D/logs/*.storm.pprof D/logs/*.merge.pprof D/logs/*.merge.pprof D/logs/*.merge.pprof > cmd/entente/default.pgo

One source was built with it and without. The two ran in turn on three other seeds, always the plain one first, on four cores of a busy machine. Every check passed.

    entente drill --scale 0.006 --step 12h --seed N --sample 20 --link open --writes 500 --reads 100

| Seeds 81, 82, 83 | Plain | With the profile |
| --- | --- | --- |
| The merge, s | 5.25, 5.52, 5.24 | 4.39, 3.68, 3.45 |
| Its stores' core-seconds | 16.6, 16.8, 16.1 | 13.8, 11.7, 11.0 |
| Its writes, 99% in ms | 909, 647, 713 | 475, 500, 283 |
| Saving and packing, core-seconds | 50.4, 24.3, 23.4 | 26.6, 26.1, 30.3 |

The merge was quicker in every pair. **That probably overstates the gain.** Traffic saturated these cores and lasts as long as the merge, so a shorter merge also serves fewer calls.
Saving showed no gain, and was worse in two pairs. The 50.4 was not explained.

## Why it does not ship

The first build with the profile took 344 core-seconds, or 102 s on four cores, although the plain build was cached. Every package is compiled again, the standard library included.
The checks also build the program for ARM and with the race detector. They were not run with it, nor was the full storm.

## On idle cores it gains nothing

Four builds of `90576898` took turns on 32 idle AMD EPYC cores, in another order each round: plain, with a profile, with [the patch that borrows idle cores](first-replica-first.md#idle-cores-alone), and with both.
The profile was made as above, but at `--scale 0.05` under full traffic, and took 454 kB. Every check passed, and no call failed.

    entente drill --scale 0.1 --seed 64818 --step 12h --sample 500 --dir D --link open --writes 5 --reads 1
    entente drill --scale 0.1 --sample 500 --dir D --again --link open --writes 20 --reads 2
    entente drill --scale 0.1 --sample 500 --dir D --again --link fibre --writes 5000 --reads 1000

| Quiet, on `open` | Merge, s | Core-seconds | Median of about 90 writes, ms | The slowest |
| --- | --- | --- | --- | --- |
| Plain | 2.10, 1.99, 2.00 | 43.2, 40.2, 39.5 | 4.1, 3.6, 3.6 | 28, 14, 15 |
| The profile | 2.09, 2.08, 2.04 | 42.4, 40.2, 40.9 | 4.5, 3.9, 3.6 | 27, 23, 21 |
| Idle cores | 2.01, 1.89, 1.90 | 44.5, 42.1, 42.7 | 4.7, 4.5, 4.4 | 22, 33, 41 |
| Both | 2.01, 1.83, 1.85 | 43.1, 41.9, 40.8 | 4.4, 4.2, 4.2 | 38, 53, 22 |

| Under traffic, on `fibre` | Merge, s | Core-seconds | Writes, 99% in ms | Reads |
| --- | --- | --- | --- | --- |
| Plain | 3.58, 3.31, 3.34 | 76.5, 70.6, 69.8 | 70, 81, 57 | 48, 57, 41 |
| The profile | 3.55, 3.40, 3.66 | 74.5, 72.0, 76.1 | 71, 67, 76 | 49, 45, 60 |
| Idle cores | 3.52, 3.29, 3.18 | 74.7, 69.7, 69.3 | 59, 80, 92 | 43, 56, 77 |
| Both | 3.53, 3.66, 3.71 | 74.9, 76.7, 78.4 | 81, 70, 76 | 62, 48, 53 |

We had expected a part of the first trial's gain to remain, and none did. Saving and larger storms were not timed with the profile.

## The field workload

One profile at `--scale 0.015 --step 6h`, on the same cores, had two stages that we did not expect. Neither was changed.

| Stage | Share of the stores' time in the merge |
| --- | --- |
| The exporter cuts, packs and seals blocks again, in `Ledger.Serve` | 11% |
| The query for the versions of links reads each partition, and so judges what is due, perhaps before its backlog is whole | 7% |
