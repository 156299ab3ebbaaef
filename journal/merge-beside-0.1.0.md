# The merge beside release 0.1.0, step by step

[Performance](../docs/performance.md) has today's figures. These are the earlier ones.

## When the picture first went to disk

The full storm at `f7c16fe`, in turns with release 0.1.0, on an idle machine of 32 AMD EPYC cores that ran both networks, their links and the field nodes. The seed was new.
Each merge began from a snapshot. *Traffic* is 5,000 writes and 1,000 reads a second a side.

    entente drill --scale 1 --seed 9043 --step 30m --sample 20000 --dir D --link open --writes 5 --reads 1    # then with --again --restart
    entente drill --scale 1 --seed 9043 --step 30m --sample 20000 --dir D --again --link fibre

| | Release 0.1.0 | Then | Target |
| --- | --- | --- | --- |
| Merge on `open`, quiet | 10.6, 12.1, 10.3 s | **12.8, 13.6, 13.9 s** | half of 0.1.0's |
| The same, directly after the storm, once | 14.3 s | 18.4 s | |
| Merge on `fibre`, under traffic | 14.4, 14.3, 18.2 s | **36.7, 27.6, 25.4 s** | no slower than 0.1.0 |
| Stores' core-seconds: quiet; under traffic | not recorded | 267, 288, 290; 968, 724, 667 | half of 0.1.0's |
| Writes under traffic, 99% | 44, 42, 77 ms | **266, 156, 139 ms** | 50 ms |
| Reads under traffic, 99% | 38, 33, 55 ms | **195, 121, 115 ms** | 50 ms |
| Link bytes an observation | 6.8 | 7.4 | |
| A store's disk, bytes an observation | 8.3 | **21.5** | 14 |
| A store's peak memory, with no budget set | not recorded | 1.3 to 1.7 GiB | |
| Restart of a store | 10.9, 11.0, 10.5 s | 0.8, 1.0, 1.2 s | 2 s |
| Packing during the cut, core-seconds | 2,815 | 6,091 | |

On a fast link the merge is slower than 0.1.0's, and nearly twice as slow under traffic. [The profile](picture-on-disk.md#under-traffic) is apart.
Release 0.1.0's restart includes up to 2 s of its drill's own backoff.

### The field workload

Both networks ran on one otherwise idle machine of 8 cores, with simulated links and 500 writes a second a side. The processors were the limit throughout.
The full storm of this workload has not been run.

A fiftieth of the storm, at `226fe0c`, in turns with release 0.1.0 given the same generator. The first merge followed the storm, and two more began from its snapshot.

    entente drill --workload field --scale 0.02 --step 2h --seed 9301 --writes 500 --sample 2000 --dir D [--again --restart]

| | Release 0.1.0 | Then |
| --- | --- | --- |
| Saving the storm | 178 s | 50 s |
| Merge on `open` | 14.9, 16.3, 17.6 s | 11.5, 13.7, 13.1 s |
| Stores' core-seconds | 105, 109, 117 | 71, 86, 83 |
| Link bytes an observation | 18.5 | 16.5 |
| Writes, 99% | 573, 598, 795 ms | 447, 524, 496 ms |
| A store's peak memory | 1,017, 834, 849 MiB | 970, 657, 651 MiB |
| A store's disk, bytes an observation | 23 | 47 to 50 |
| Restart of a store | 3.7, 4.7 s | 0.35, 0.31 s |

The targets, which are for the full storm, are a sixth of 0.1.0's time and core-seconds, and 26 bytes on the disk. At this size all three are **missed**.

A tenth, at `3946d4a`, over three `satellite` links that are cut for 10 s in every 60 (`--scale 0.1 --step 30m --seed 9101 --link satellite --drop-every 60s --drop-for 10s`, once, from a snapshot):

| Urgent things | Picture | Merge | On the wire | Bytes an observation: summary, all else | New reports cross, 99% |
| --- | --- | --- | --- | --- | --- |
| 31 s | 62 s | 115 s | 52 s | 1.71, 14.4 | 16 s |

## On the way back

The full reference storm, quiet, on `open`, one run each. The first two were on one busy machine of 32 cores, so only their processor time means much.
The last two had a machine of 4 cores for each store, and a budget of 1 GiB in the first.

| Commit | Stores' core-seconds | Merge | Disk, bytes an observation |
| --- | --- | --- | --- |
| `f68b064` | 274 | 19 s | 21.0 |
| `d0254e0`: a streaming pass, packed runs, smaller tellers | 202 | 15.5 s | 17.8 |
| `f68b064` | 346 | 25.5 s | 21.0 |
| `73ee46d` | 162 | 13.6 s | 17.6 |

Under traffic, with too few processors, `f68b064` collapsed: all was imported by 102 s, and no status was answered until 214 s. On the machines of 4 cores it also took `fibre` for a slow link and
asked for summaries, and was stopped at 150 s with 60% imported. `73ee46d` took 36 s there. Release 0.1.0 imported everything on those machines but gave no status in 340 s, and was stopped. The cause was not found.

The full `field` storm on those machines at `d0254e0` merged in 95 s and 1,435 core-seconds, and passed its check. Judging was 41% of that, and looking up tellers 11%.
With uploads two hours apart, 30% of what crossed was copies, since a retry then comes after its writer has forgotten the first. Half an hour apart, it was 9%.
