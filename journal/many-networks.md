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

## Work that every partner repeated

A new profile of eight networks, on four cores of a busy machine, sampled 234 core-seconds. About 80 moved, counted or judged the backlog. The shares below are of that profile, and so are the most that each change can gain.

| What recurred | Its share | Change |
| --- | --- | --- |
| Each of a store's seven watches met a majority, looked at the logs, and tied and signed the same reports | About 5% | They share an *edition*. A watch that begins one wakes the others that follow its partitions and have had half of their pause, so they fall into step |
| Each round of repair sent and took 1,792 import points, of which about 21 differ | About 3% | Each distinct point is sent once, and only those that gain are taken |
| Finding a kept view compared slices that were seldom in the cache | 1% | It compares one word |
| Each read folded 1,792 import points | 1% | It folds the distinct ones |
| Each bundle allocated a compressor | 1% | They are reused |

## Where it stands

These are single profiled runs on a machine of 32 cores, with the three sizes side by side and `--memory 1GiB`. "After" also has the three changes of the next section, and a rush that faded more slowly on a late store, which I dropped.
The host was contended during those runs, and not during the others. Two networks' figure fell by more than any change explains, so the ratios are not to be trusted to better than a half.

| | Before | After |
| --- | --- | --- |
| Eight networks on eight cores: imported; merged | 21.1 s; 28.5 s | 16.4 s; 24.4 s |
| Their stores' and gateways' core-seconds | 200 and 20.5 | 174 and 16.2 |
| New reports cross, at the median | 2.7 s | 1.5 s |
| Two networks on eight cores: their stores' core-seconds | 7.4 | 4.4 |
| For each delivered record, eight over two | 1.0 | 1.4 |
| Eight networks on four cores | Not merged 90 s after the drill began | The same |

On four cores of the busy machine, with `--memory 512MiB`, the merge took 86 s before, 109 s with the editions and the shorter rounds of repair, and 105 s with nearly everything. The imports took 66, 89 and 60 s.
Fixed work, such as untying bundles, varied by a quarter between runs there. So no gain has been shown on four cores, and **neither aim is met**.

## A late store takes itself for a distant one

The logs of an overloaded run showed work that only a slow or broken link should cause. Stores made 57 tables of sources, and took inventories in order to relay.
These three changes are in `experiments/many-stores/late-store.patch`, and are not in the product.

| Cause | Change | Gain |
| --- | --- | --- |
| Links that return together come up over a second or two. Each changed the list of relayed networks, which opened every watch afresh | A link that a store has had gets 2 s to return before it turns to relays | Not timed alone |
| A short cut's backlog has no large block, so no store knew that it was merging, and all went on tidying | The size of the importer's queue counts too. Importers of many partners also look at their partitions less often | Not timed alone |
| A gateway looked at its small heap up to a hundred times a second | Below 8 MiB it looks once a second | That look was 7% of the gateways' profile, and is under 2% |

At first every relayed network waited the 2 s. That delayed networks that never have a link, and `TestEveryStoreTellsThePastAsItWas` failed.
I also first counted the records of one consignment toward a rush. That did nothing, because a late store measures a low rate, and so fetches in jobs of 16 KiB.

## What is left

- For half the cores to take at most 2.5 times as long, recurring work must stay under a sixth of the larger number. On the busy machine the gateways and the drill's own process took about 0.75 of a core.
  The drill's probes add over a thousand reads a second, by their schedule.
- A report still costs a block, a seal and three syncs at each of seven partners.
- Each replica unpacks a small block three times: to outline it, to judge it and to count it. The count alone was 8%, and it falls in the last step. Two networks pay that too.
- Tying and untying the backlog's bundles is 8%, and gains nothing on a fast link. They cannot be kept for the next partner, since each one's jobs differ.
- A late store still asks for tables of sources.
