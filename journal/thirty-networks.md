# Thirty networks on two hubs

Sixteen members took seven times as long to merge as eight, and a star of 32 did not finish. The target is 30 networks with 3 million reports in 60 s on 32 cores, at 7 link bytes a delivery.
**That has not been measured, and the bytes are not near it.** All figures here are from 11 cores of a machine whose load was between 100 and 700, so wall times mean little, and core-seconds grow with them.

## The drill

A number of networks share the storm of two, so `--scale` keeps its meaning for the total. At each side's usual rate, 30 networks would make 435 times the deliveries of two. So by default they make as many as two do.

Its tenth run failed, with verdicts that differed from the model's. The product was right. Two networks with no link cross a second or two after their reports have, and the check had read the crossings just before.
With hubs, it now checks a network up to three times if its order has changed meanwhile, and the holdings must be right each time. So the merge time does not include the last relayed crossings, though they can change verdicts.

## What the first profile showed

With 30 networks and 600,000 reports, the drill imported 4,633 of 17 million in 220 s. Each process had about a sixth of a core, so the hubs' gateways took their stores for dead. The shares are of seven counties' stores together, or of one hub's.

| Cost | Share | Change |
| --- | --- | --- |
| Every document and reading verified again for each partner's merge | 16% at a county | A rebuilt state copies the entries that are held, and the sums of verified readings are kept |
| The treaty parsed for each signer | 3% | The last text is kept |
| Two loops for each relayed origin, over 256 partitions twice a second | 16% | They rest until an inventory comes |
| The alarms of 435 pairs' crossings, at each status | 5% | Found once for each order |
| An importer for each member that has never had a link | 3% | It waits for one |
| Inventories asked for, and deflated for each spoke | 15% at a hub | Pushed, and encoded once |
| TLS handshakes | 29% at a hub | A relayed crossing that has lost is no longer broken off, which closed a connection at each hop |

A hub also opened all its watches afresh for each link that came back, and now waits until its links have settled for 2 s. A later profile showed 6% in finding the unlinked members for each member of each answer, which is now kept.
I did not measure each change alone.

| Measured | Before | After |
| --- | --- | --- |
| An idle spoke among 24, against one among 4 | Over twice as much | 3.7% of a core and 6.2 kbit/s, against 3.3% and 6.0 |
| Eight counties' backlogs on 1 Mbit/s, until the picture | About 120 s, with no summary | 52 s |
| Ten networks and 240,000 reports, the stores' core-seconds, in two pairs of runs | 149; 62 | 53; 68 |
| The same, link bytes a delivery | 23; 16 | 16; 16 |

So the merge of ten shows no gain that the noise could not explain. The two builds also differ by other work of the same hour.

At first only relays pushed, and an origin's neighbours still asked it. An idle link of the simulated diamond then took 11.4 kbit/s, against a limit of 10. The calls' bodies were a quarter of that. I take most of the rest for new connections, since the push holds one and each question needs another.
An origin now pushes its own inventory too, and the diamond takes at most 7.9. A point crossed three relays in 11.8 s, where it had taken 5.8, in one run each. The table above is from before that change.

## Summaries by the link's backlog

My first version added up every relayed origin's backlog and rate. Among 16 networks on fibre, the spokes then asked for summaries because their hub was short of processors, and passing the pieces on took a fifth of that hub.
A backlog now counts only as far as a relay has offered it, and the whole must look like a minute's wait for 4 s. A hub that is slow for want of processors can still look like a slow link.

## What relayed crossings cost

Thirty networks have 435 pairs. After the first contact and the start of one merge, a hub held 594 statements of about 600 bytes, so some pairs record one from each end. Each is a new policy version at every member.
If each pair records one every 21 hours, that is about 110 MB a year at every store, and 250 KB a year of the account that one end keeps for statements about the other. Among 30 that account has 578 KB, so it would be full in a little over two years, and imports would then wait. `budget_scale = 32` puts that off for decades. All this is reckoned from the size, and not run.

The checks between records were every 30 s for each pair, in both directions, which I reckon at 9 kbit/s for a spoke among 30. Their period now grows with the members, up to 5 minutes. A broken clock behind a relay is found that much later, unless a stamp shows it first.

## What is left

A second run of 30, with a twentieth of a core for each process, got no further than the first. Its profile says where to go on:

- Handshakes were still 35% of a hub. At link-up each spoke starts 28 crossings at once through each hub, and each call in flight needs a connection. A few at a time should do.
- Listing each partner's merge took 18% of a county, before any of the backlog had come.
- A county's partition is often one block of a few records, under a seal of its own that a relay cannot replace. That is my guess at the 16 bytes.
- A hub still ties each bundle afresh for each spoke. Spokes' jobs are sized by their own rates, so a cache would need them cut alike.
