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
