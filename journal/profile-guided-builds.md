# Building with a profile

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

The next trial should time the full storm on idle cores. If the gain holds, the release script alone could pass `-pgo`, and other builds would cost what they do now.

## The field workload

One profile at `--scale 0.015 --step 6h`, on the same cores, had two stages that we did not expect. Neither was changed.

| Stage | Share of the stores' time in the merge |
| --- | --- |
| The exporter cuts, packs and seals blocks again, in `Ledger.Serve` | 11% |
| The query for the versions of links reads each partition, and so judges what is due, perhaps before its backlog is whole | 7% |
