# Eight networks on few cores

## The problem

Eight networks merged in 19 s on ten cores, and had not after 335 s on four. A delivered record cost 2.3 times what it did between two networks.

    entente drill --networks a,b,c,d,e,f,g,h --scale 0.002 --sources 100 --step 36h --writes 5 --link fibre

## What was measured

One run each, on five cores of a busy machine. The first two were profiled.

| | Merge | Stores' core-seconds | For each delivered record |
| --- | --- | --- | --- |
| Eight, before frontiers were cached and rows were decided at their writer | 57 s | 232 | 34 µs |
| Eight, after | 37 s | 156 | 23 µs |
| Eight, also with `experiments/many-stores/pace-by-partners.patch` | 38 s | 160 | 24 µs |
| Two, after | 1.2 s | 3.3 | 14 µs |

So the ratio is 1.7, against an aim of 1.25. The profile is flat: a quarter is the picture, 12% opens small blocks, and 8% cuts and bundles the same blocks again for each of seven partners.
No summary was made, and tables of sources do not show in it.

## Why overload costs so much

With `--writes 50` on four cores, every store had imported after 75 s, or 49 s with the patch. Neither run had merged when it was stopped, at about 185 s.
So it is not the backlog that takes the time, but the last step, in which all 24 stores must give a status in one round while the traffic goes on.

The likely cause is the traffic, which does not slow down when the stores do. Each report goes to seven partners, so its cost grows with the square of the networks: about 3,000 deliveries a second here,
each in a block of its own. A merge takes its work divided by the cores that the traffic leaves, which grows without bound as those run out. No profile of that last step was taken, so this is not proven.

## What was tried

The patch counts a fetch of many small blocks as a merge, so that background work gives way to it, and lets a store with many partners wait up to a second between bulletins.
It did not lower the processor time, and made new reports later: 1.7 s at the median, against 1.2. It did shorten the overloaded import, but that merge still did not end, so it was left out.
Its two halves were not measured apart.

The wrong guess was that background judging, which did not know that a merge was under way, made up the difference.

## What is left

- Profile the overloaded status, and see whether its calls are slow or are timing out and starting again.
- Keep the bundles that one partner has fetched for the next six.
