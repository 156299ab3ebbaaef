# The real storm, with a machine for each store

## Questions

On one machine of 32 cores, six stores, their gateways and the field nodes share the cores, and [the stores mostly compute or wait for one](where-the-time-goes.md). So that machine cannot tell whose work is whose. It leaves these questions about the full real storm, which is `--workload field --linked 1` under traffic.

1. When each store has eight cores of its own, and its calls cross a real network, how far is the merge from the wire's time, and do the stores still compute, or do they wait for each other?
2. What grows faster than the storm, and so does not show in an eighth of it?
3. Does it keep within `--memory 2GiB`?

Seventeen machines are the fewest on which the drill gives each node its own.

## The first run did not reach the merge

This was `11355cc8`, on virtual machines: eight cores for each store, one for each gateway, and six for each of four swarms. Their packets go through tunnels on their own cores, with a round trip of at least 2 ms.

    entente drill --hosts … --scale 1 --workload field --linked 1 --seed 60417 --step 2h --link fibre --writes 5000 --reads 1000 --sample 200 --memory 2GiB --profile

| Saved so far | Reports a second |
| --- | --- |
| 2 to 5 million | 630,000 |
| 8 to 17 million | 28,000 to 270,000 |
| 18 to 20 million | 8,000 to 70,000 |

At that rate the rest would have taken an hour, so I stopped it. Two million pairs of ids took 105 s to load.

The stores were waiting, and not computing: the slower network's used 1.4 to 7 of their 8 cores, and the other's stood idle until the next step. About ten batches were inside each store and thirty more queued, and 20 to 60% of requests were turned away. Those inside waited for a writer that was checking its rows with the replicas. My first guess was the pacing of uploads, but nobody followed the queue, and no call was asleep in it.
A store's live heap was 1.1 to 1.2 GB, of which the linking service's watch held 226 MB and the index of spellings 125 MB. Its disk had 4.5 GB after 20 million reports. Rounds of judging linked ids took 10 to 35 s, and ran back to back.

None of that had shown in an eighth of the storm on one machine.
