# Slow stores, and busy ones

## The problem

An upload touches most partitions, and waits for its slowest writer. In 0.1.0, one store of twelve at a tenth of a core cut uploads to a quarter or a third. With every store
at a tenth of its speed they fell to 0.2%, where 10% should be possible.

The trial has twelve stores of one core, and 160 devices at a time that upload 300 reports. A slow store is stopped for 80 to 160 ms whenever it has used its share, as on a crowded host.
In the *hot* trial, 150 devices upload 2,000, three tenths of them on one thing, and that thing's three replicas are slowed.

## What each step gained

Uploads, as a share of their rate just before. One run each, on eight cores:

| Step | One store slow | Hot | All slow |
| --- | --- | --- | --- |
| 0.1.0 | 25 to 35% | 0 to 2% | 0.2% |
| A lease that passes over a slow writer; a retry joins its first attempt | 88% | 1.3% | 0.3% |
| A peer's allowance grows with its mean ping; the patient client; `Entente-Slow` | 94% | | 0.8% |
| `strain`: waits for the time stretch, background work gives way, beats lengthen | | 19% | 14% |
| A writer must be slow for a second; single writes go apart | 93% | 15% | 18% |

The parts of a step were not measured apart. In the end at most 0.01% of records crossed the link twice with one store slow or three, against 1.4% for three with the lease alone.

The lease first began with one slow call. On a crowded machine the drill then sent 1 to 2% more bytes over the link than without it, in two runs of two, probably because hiccups spread
partitions over more logs. Hence the second of slowness. The drill has not been compared again since.

## The wrong guess

The guess was that late pings were the whole fault: replicas took each other for dead, refused writes and repeated them. They did. With the lease alone, 35,000 records were appended
for 14,000 saved. The longer allowance ended that (35,000 for 37,500, the rest being under way at the start), and uploads stayed under 1%.

A profile of one slowed store showed where its 4% of a core went:

- 44% was judging. Half of that was the sweep of recent changes. The rest was 176 partitions that had been queued at once, as happens when the policy's version changes. The likely
  cause is a new era, which a store founds when no majority has answered for a second.
- 13% was appending, the only work that a device waits for.
- 87 of the 88 errors that devices saw were "no majority of stores confirms the time". A round had 1 s, and each hop could take 160 ms or several times that.

So a store has to know that it is itself slow. `strain` measures how late its timers fire. While they are over 30 ms late, the timekeeper's waits stretch by up to eight times, writes count as a rush,
which packing and judging already give way to, and the beat of uploads grows by ten times the lateness. Stamps may then be wider, and are as true.

The result is over 10% because calls grow as they get fewer, and because judging is put off, for at most ten minutes. Reads settle what they need.

## Once writes were cheaper

| Trial | Uploads while slow | From 4 s afterwards | Crossed twice |
| --- | --- | --- | --- |
| One store, with the lease as it was | 68%, 79% | 100%, 100% | 0 |
| The same, with replicas scattered as they used to be | 90% | 102% | 0 |
| **One store, with a longer lease on relapse** | 98%, 100% | 106%, 105% | 0 |
| All slow | 10.0% | 97% | 0 |
| The hot partition's replicas | 8.2%, 7.8% | 112%, 60% | 0 |

A store that is spared now needs less than its tenth of a core, so it passed its checks, got its writes back, and was slow again. Keeping stores to few partners made that cost more.
So a relapse within 15 s is acted on at once, and the lease is four times as long.

The hot trial had been slowing the wrong stores. It paired figures in the order of the stores' names with stores in the order of their numbers, which differ from ten stores up. So the *Hot* column
above is of three ordinary stores. That trial now keeps 79 to 117%, and 61 to 95% afterwards, while those three catch up on shared cores. Its rate before the slow spell varies from 250,000 to 460,000 a second, with
whether packing has begun, and the 60% is against the highest.

Braking sooner under strain was tried against the low rate afterwards, on the guess that put-off packing caused it. It gave 8.8% and 167% in the hot trial, and 61% afterwards in the old one. It was dropped.

## What `strain` does not see

A test with a hundred spinning goroutines on one core never raised it: Go runs a goroutine that a timer has woken before those in the queue. So it shows only time that the machine withholds.
That suits it. A store that is merely saturated by a merge should not lengthen its beats, and admission already bounds its queue. A machine that is evenly ten times slower, with no stops, has not been tried.

## The client and a slow store

The old client left a slow store within 50 ms, by the same hasty probes that made [a rush](fair-shares.md) dear. A patient client would stay, and its uploads would be as slow as that store's parsing.
The store knows better than any probe, since its peers tell it when they pass it over. It could refuse uploads with a 503, but a client with one address would then get nothing. So it answers, and says so in a header.

## A slow disk

A store whose syncs take 5 s is a quick writer, as the other two replicas make the majority. Its reads are slow, because a barrier must sync what it fetches. To count such a disk as failing would stop all
imports when every disk is slow. So the store only declines a read, and an asker that has been declined by all insists.
