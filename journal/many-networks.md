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
each in a block of its own. A merge takes its work divided by the cores that the traffic leaves, which grows without bound as those run out.

## What was tried

The patch counts a fetch of many small blocks as a merge, so that background work gives way to it, and lets a store with many partners wait up to a second between bulletins.
It did not lower the processor time, and made new reports later: 1.7 s at the median, against 1.2. It did shorten the overloaded import, but that merge still did not end, so it was left out.
Its two halves were not measured apart.

The wrong guess was that background judging, which did not know that a merge was under way, made up the difference.

## The cause, by profile

A merge that shared its four cores with other work took 169 s. I sorted the stores' 501 sampled core-seconds by the loop or handler at the root of each stack.
About a third moved or judged the backlog. The rest recurs whether or not there is one: bulletins and their barriers, rounds of repair, each importer's look at 256 partitions, and upkeep's look at every block.
The last step, the status, took 87 s for about 55 core-seconds of its own. It was not timing out. It had a fifth of the cores.

So a merge takes its work divided by the cores that recurring work leaves. Eight networks have 168 watches, and their recurring work is about one core. No part of it is over a tenth.

## What was built

| Change, each on top of the last | Merge on four cores | Stores' core-seconds |
| --- | --- | --- |
| None | 36.2 s | 127 |
| Pauses of bulletins, importers and repair grow with the timers' lateness. The names of checkpoints are found once, which by the profile is 4 of the 18 | 31.3 s | 109 |
| A bulletin's pause starts from 50 ms for each partner, and a busy stream's is not stretched | 30.5 s | 106 |

Those are single runs. Upkeep, the meter, the index of spellings and the barrier's own round were then stretched too, and not timed alone. The whole was run in turn with its parent, with `--memory 512MiB`, which costs more collecting.

| | Before | After |
| --- | --- | --- |
| Eight networks, four cores: the merge | 45.9, 48.5, 45.4 s | 37.4, 34.8, 36.1 s |
| Their stores' core-seconds | 165, 173, 162 | 131, 122, 126 |
| For each delivered record, over that of two networks (9.4 µs) | 2.6 | 2.0 |
| New reports cross, at the median | 1.3 to 1.5 s | 2.1 to 2.5 s |
| On two cores, once | Not merged at 330 s | 157 s |
| Two networks at a scale of 0.02: core-seconds | 13.7, 16.0, 18.3 | 14.5, 13.9, 17.8 |

Both aims are missed: 2.0 against 1.25, and half the cores take 4.4 times as long against 2.5. The ratio has risen since it was 1.7, because two networks have become cheaper.

Lateness is a weak signal, since the kernel runs a woken process early. Its median was 4 ms with four cores overrun. My first form stretched a busy stream's half second too, which would have delayed two networks' reports for no gain.

## What is left

- A report still costs a block, a seal and three syncs at each of seven partners. No pause lowers that below one bulletin for each heartbeat.
- Every read of a thing first looks at the import points of all its store's partitions, for each partner. That was 2% on two cores.
- Keep the bundles that one partner has fetched for the next six. Tying them is 6% on four cores.
