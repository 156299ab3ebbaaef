# A thousand machines

## Questions

One machine of 32 cores gives each of 512 stores a sixteenth of a core, and [no merge ended there](many-stores.md#the-rehearsal). It leaves these questions.

For a tenth of the machines, with 32 stores a side and each store's load as in the large runs:

1. What does a store with a whole core, and real packets, spend it on in a merge? Which stores are last, and why?
2. Do uploads in two hops keep their rate to the end of a storm?
3. How long do the drill's own steps take? The large run must be planned from them.

That run passed, but cannot show what is particular to 256 stores. The fewest machines that hold them and their field nodes are 597, with one storm:

4. Does a merge among 256 end, and what does it wait for? Each store then calls 255 others over connections, and tunnels, that are not yet open.

No more than 500 machines could be had. So that question goes to 299, with 128 stores a side and half a storm.

Only then, for 999 machines, [the five questions](many-stores.md#questions-for-many-machines) about 256 stores.

## Method

The machines were virtual, with one core and 4 GiB. Their packets go through tunnels on that core, which took 13 to 25% of it in a merge, and the host took up to 30% more from some.
Their processors differ by up to a factor of two. The conductor had two or four cores. After the first run the gateways that dial had two, since the drill's relay runs there too.

`experiments/many-machines` has a sampler of each machine's load, a watch for stalls, and a summary of both. Every run had `--profile`, which costs a little. Each figure is of one run.

    entente drill --hosts … --scale S --sources N --stores N --gateways N --step 36h --link fibre --writes N --pause-every 10s --drop-every 30s --profile

The drill used to ask each store for its import points every 50 ms and 1 ms for each node, which would add up to 0.6 s to a merge among 512. The pace now follows the stores that are still awaited.
It was changed before the first run, so its gain was not measured. The final round of views, with a new connection to each store, took 0.8 s of the 10.4 below, and counts.

## The smaller runs

All were of `c73cc35c` and that change, and passed the whole check.

| Machines | A side: stores, gateways, field nodes, writes a second | Observations | Uploads | Merge; half the stores | Writes, reads, 99% | Stores' core-seconds | Crossed twice |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 109 | 32, 2, 50,000, 625 | 12 million | 31 s | 9.0 s; 7.2 s | 381, 231 ms | 169 | 21 |
| 109 | The same | 120 million | 206 s | 66.7 s; 27.2 s | 1,901, 1,524 ms | 1,553 | 10,107 |
| 299 | 128, 6, 250,000, 2,500 | 60 million | 37 s | 10.4 s; 6.9 s | 434, 199 ms | 716 | 265 |

Four times the stores merged five times the storm in nearly the same time. The median store's machine was only 40 to 51% busy, so a merge is mostly waits.

## The large run

It has 499 machines, with 192 stores a side. Besides the five questions, it is to answer two, by merging again from its snapshots:
what spreading the watches over the gateways gains, and whether ten storms are better off without a summary.

Its ten storms stalled. Before another, 89 machines are to answer this: with a tenth of the stores slowed on purpose, do uploads sink likewise, and do the fixes stop that?
One machine cannot, since its stores share their cores, and none is ever idle beside a slow one.

They did not sink there. So 321 machines, with 128 stores a side, are to show how many stores say that they are passed over during a rush, with and without the fixes.
