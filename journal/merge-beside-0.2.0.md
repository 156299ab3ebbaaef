# The full storm beside release 0.2.0

A model timed `1d8e3fed` and `cbf7fb5f` on an idle virtual machine of 32 AMD EPYC cores, on one new seed. Every check passed.

    entente drill --scale 1 --seed 10853 --step 2h --sample 500 --dir D --link open --writes 5 --reads 1
    entente drill --scale 1 --sample 500 --dir D --again --link fibre --writes 5000 --reads 1000

## The merge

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

## Saving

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
