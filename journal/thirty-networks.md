# Thirty networks on two hubs

Sixteen members took seven times as long to merge as eight, and a star of 32 did not finish. The target is 30 networks with 3 million reports in 60 s on 32 cores, at 7 link bytes a delivery, and 1.5 times as long with a hub killed.
**The time is met. The bytes are not, and this data cannot be packed so small.**

    entente drill --networks 30 --hubs 2 --scale 0.025 --link fibre --memory 2GiB --step 12h --sample 50 --seed N [--kill-hub]

| On 32 cores of an AMD EPYC, with every check passing | Merge, s | Link bytes a delivery | Stores' core-seconds |
| --- | --- | --- | --- |
| At first, on 11 crowded cores | Never finished | | |
| With no summary for a crowded store; seeds 1 to 3 | 55.4; 52.6; 45.6 | 13.5; 13.5; 13.9 | 1,422; 1,336; 1,208 |

The changes under [the bytes](#the-bytes) came after those runs, and a hub has not been killed among 30.

## The drill

A number of networks share the storm of two, so `--scale` keeps its meaning for the total. At each side's usual rate, 30 networks would make 435 times the deliveries of two. So by default they make as many as two do.

Its tenth run failed, with verdicts that differed from the model's. The product was right: two networks with no link cross a second or two after their reports have. The merge time now waits for every pair.

## Where the time goes

There are 87 million deliveries. Four networks, with a core each, take 8.5 µs for one, which would make 23 s on 32 cores. That is the limit that I count with. Thirty took 14 to 16 µs in the first three runs that finished.

| From link-up, in those runs | Seconds |
| --- | --- |
| Every store has the urgent records | 12 to 18 |
| Half have imported everything | 37 to 48 |
| The last has | 39 to 49 |
| All have judged, and answered their first lists | 46 to 55 |

There is no tail. Stores and gateways computed for 86 to 88% of the machine's time, and the drill's own clients ran beside them. The links needed under 2 s.

| Share of a county's 34 core-seconds | | Of a hub's 120 | |
| --- | --- | --- | --- |
| Judging, in the background and for the first lists | 25% | Tying and deflating bundles for spokes | 44% |
| Verifying and storing | 20% | Reading the blocks for them | 5% |
| Counting what each partner's merge brought (`past`) | 11% | Watches | 5% |
| Untying bundles | 8% | Its own import | 7% |
| Deciding whether to ask for summaries | 8% | Collecting garbage | 7% |

## What grew faster than the job

My guesses were handshakes, seals and walks over the partitions. They were small. The cause was a loop: **a store that is short of processors looks like a slow link**, so its partners asked for summaries. Those cost the hub and every origin more than the records would have, and each spoke followed any hub that had taken one.

| Eight networks, 800,000 reports, four cores; one run each | Merge | Stores' core-seconds | Link bytes a delivery | Fetched twice |
| --- | --- | --- | --- | --- |
| Before | 115 s | 336 | 22.1 | 10.9% |
| With the three changes below | 32 s | 103 | 13.3 | 3.3% |

- The guard that existed asked whether timers fired 30 ms late. With time slices of half a millisecond they do not, even when a store waits for a core 60% of the time. A store now also samples Go's run queue, and tells its watchers when that stays longer than its threads. No summary or table is begun on such a rate.
  That holds only among three or more networks, and not on a satellite's link. After a minute it no longer holds for a backlog that would take five more.
- A watch that was answered slowly was taken for a satellite's for good, since a gateway times its link only once a backlog crosses. The store now asks again for 30 s.
- History was withheld for a minute "while peers fetch first pieces", in networks of one store, because some of the store's own pieces had been refused as too bulky. That was 50 of the 115 s.

I considered having each answer say how long it took to make. That is exact, but changes the fetch's format, and cannot see the time for which the importer itself waits for a core.

Earlier changes, each found in a profile of a run that did not finish, and not measured alone:

| Cost | Share | Change |
| --- | --- | --- |
| Every document and reading verified again for each partner's merge | 16% at a county | A rebuilt state copies the entries that are held, and the sums of verified readings are kept |
| Two loops for each relayed origin, over 256 partitions twice a second | 16% | They rest until an inventory comes |
| The treaty parsed for each signer; the alarms of 435 pairs at each status; an importer for each member with no link | 11% | Each is kept, or waits |
| Inventories asked for, and deflated for each spoke | 15% at a hub | Pushed, and encoded once |
| TLS handshakes | 29% at a hub | A relayed crossing that has lost is not broken off, and a store makes three at a time |

An idle spoke among 24 takes 3.7% of a core and 6.2 kbit/s, against 3.3% and 6.0 among 4. Eight counties' backlogs on 1 Mbit/s give their picture in 52 s, where they took 120 s when each origin's backlog was weighed alone.

## The bytes

Of 13.5 bytes a delivery, fetches were 12.6, inventories 0.5 and watches 0.2. I tied one hub's real blocks into bundles of several sizes, with their seals:

| Origin's reports | As stored | 2,048 records | 8,192 | 32,768 | 131,072 | Bodies alone, at best |
| --- | --- | --- | --- | --- | --- | --- |
| 400,000 | 10.9 | 9.9 | 9.0 | 8.0 | 7.5 | 7.2 |
| 153,000 | 13.4 | 11.0 | 9.4 | 8.2 | 8.0 | 7.6 |
| 31,000 | 27.2 | 13.3 | 11.2 | 10.2 | 10.2 | 8.7 |

So seals are the smaller part, and **no bundling reaches 7**. Each source makes only 375 reports here, against 15,000 in the full storm, so its name and clock are not paid off. Only recoding against a table of sources could, and a relay cannot recode.
Bundling everything in 32,768s would give about 8.5 in all, for 2 µs a delivery at each end. At a hub that is 80 core-seconds, unless spokes' jobs are cut alike so that it can keep its bundles. I did not build that.

What I did is cheaper. A job went by partition, so it had a few hundred records of each origin, and only one origin's can share a body. Small relayed spans now go by origin. A pushed inventory has only the spans that changed.

## A county's return

With six networks as separate drill processes, a county that returned on `satellite` had 200,000 of 2.8 million reports after three minutes, on a link that needed 45 s for them all. Its summary had not finished either.
A hub offers the new reports that it relays, and each offer was fetched at once, on a stream of its own, for a round trip. They outrank everything, so they held all six streams. The gateway also kept each other fetch waiting for 8 s, since an urgent one was always under way.

A few relayed reports now have one stream for each lane, beside the six, and the gateway holds nothing for them. In the scheduler's test the backlog had 0.4 to 2.4 streams before, and has over 5. That county then had its urgent picture in 21 s, the picture in 76 s and the history in 126 s, with four cores for all six networks.
Enclosing them in the watch would save the round trip, but a spoke would then get each from both hubs.

## What crossings cost

Thirty networks have 435 pairs, and each recorded a crossing of about 600 bytes whenever it gained 30 s, which is every 21 hours. That was 110 MB a year at every store, and filled the account for such statements in two years, after which imports waited. A test of 120 days found two years among 31 members, and under one among 78.

| Option | Outcome |
| --- | --- |
| Larger accounts | Every store still holds 110 MB more each year. |
| Relate spokes through their hub's clock | A hub could then misorder others' reports. |
| Rounds: each member signs one reading over everybody's nonces | One statement a member, at full precision. It is a new kind of evidence, which convictions, stolen keys, pauses and release 0.4.0 would all have to meet. Not built. |
| **A step of 10 s for each other member** | An account lasts about 20 years among any number, and a store holds 0.4 MB a year for each member. |

The price is precision. Among 30, two members' reports may be unordered when they are up to five minutes apart, where it was 30 s. That errs toward the queue. A cut of 36 hours also records nothing among 30, which spares 435 policy versions at link-up. If five minutes proves too coarse, build the rounds.

## What only more machines can answer

**Does a county of two cores and 2 GiB, returning on 5 Mbit/s to 29 members with 120 million reports, have its urgent list in 60 s, its picture in ten minutes, and the history in 1.25 times the wire's time?**
One machine cannot say. Thirty copies of that history are 3.5 billion deliveries, and the county's time would be that of its share of the cores, as it was above. Three things decide it, and none shows at 3 million:

- Summaries must be made by 29 origins and passed on by the hub, a call for each piece: 7,424 for each tier, where a county's share of a partition may be too small to be worth one.
- Relayed history crosses as stored, and relayed new reports at about 150 bytes each.
- The county holds 29 summaries and the names of 8,000 sources in 2 GiB, and judges 4 million facts twice on two cores.

[The drill's page](../internal/testkit/drill/README.md#a-state-across-machines) has the layout.

### The run did not reach the county's return

This was `eb85d947`, on fourteen virtual machines laid out as that page says, with seed 52081. A first try ended when the machine with 29 swarms ran out of memory, so they are now spread.
The storm of 120 million reports was saved in 342 s. The other 29 members then had to merge before the county could return, and I stopped the run 710 s after link-up, since they had not.

| Seconds after link-up | Deliveries, of 3,480 million | Link bytes | Of those, summaries |
| --- | --- | --- | --- |
| 51 | 702 million | 8.7 GB | 0 |
| 155 | 1,966 million | 19.0 GB | 0.7 GB |
| 320 | 2,082 million | 22.2 GB | 2.8 GB |
| 430 | 3,155 million | 32.3 GB | 3.2 GB |
| 710 | 3,928 million | 38.8 GB | 3.4 GB |

So the question is still open, and three things stand before it.

- **Summaries began after a minute, and all but stopped the history for three more.** The first two billion deliveries took 155 s. The guard that keeps a crowded store from asking for summaries is bounded, and may have run out. The hubs' eight cores were 90% busy when I looked.
- **Two counties on one machine never got out of that.** After ten minutes one had imported 38 million reports, none of its oldest import points had moved, and the other did not answer `/v1/node` within 15 s. A fifth of the latter's processor time went to sorting its whole queue again whenever a summary's places changed (`Scheduler.Place`), and a fifth to finding what its summaries want. It had 1,400 goroutines waiting to judge, and 440 for a core to import with. Both had two threads, and were at their budget of 2 GiB.
- **Stores ran out of open files,** at a limit of 20,000: the utility's after three minutes, and a county's, which has few devices, after eight. I did not see what they held. In [the real storm](the-real-storm-on-many-machines.md) a store had 5,500 files of its picture open, since each run of each partition is one, and a store here has layers and summaries for 29 origins.

More was delivered than was owed, so at least 13% crossed twice. No check ran.

### Why a county stopped importing

It shows at a small scale in a build whose `summarysync.Limits` always ask for a summary. These are single runs, on three crowded cores.

    entente drill --networks 6 --hubs 2 --scale 0.003 --link fibre --late 1 --step 12h --sample 50

| Build | The hubs have the county's history | The county has its picture, and the history |
| --- | --- | --- |
| Before | After about 125 s, beside a test that took one of the cores | No history after 140 s |
| A backlog gets a stream beside news | After about 20 s | No history after 155 s |
| And no fetch yields to a relayed summary | 14 s | 62 s and 71 s, with every check passing |

My guess was the processors, as the profile had suggested. A log of the scheduler showed two loops, in which the link was idle.

- **The gateway.** A relay gets pieces from their origin one by one, so a call for 256 lasts for tens of seconds and carries little. With three of them under way, the gateway held every less pressing fetch for 8 s. The measured rate fell to 1 kB/s, and jobs shrank to match. Among 29 origins there are always three. Those calls now neither wait nor hold others back. The sending gateway still ranks their bytes. No test but this drill shows it.
- **The scheduler.** A link that is taken for choked has one stream. Steady news never left it, so only the news was measured, and the link stayed choked. In `TestSteadyNewsDoesNotKeepAGoodLinkChoked` no byte of a backlog crossed in two minutes, on any of 20 seeds. A backlog now gets one stream while the news keeps up. A partner's own news, if it has to be fetched, can still take all the others.

| A queue of 30,000 wants of 29 origins; ms, in three alternating runs | One changed place, and the next job | `Offered` for each origin |
| --- | --- | --- |
| Before | 165; 54; 63 | 46; 43; 14 |
| `Place` moves only what has changed, and offers are counted as they come | 22; 25; 10 | 0.01 |
| And a line is sorted by small keys | 29; 16; 6 | 0.01 |

The last step's gain is within the noise of that machine. Tidying also opened every retired file of a summary, once a second, and a county among six networks had 5,700 such files, live or retired. Each is now opened once.

**Open files.** In those runs a store had up to 216 runs of its picture open, about 180 sockets, and one more for each device. Logs and summaries held next to none. Only runs grow with what is held: each stayed open once it had been read, and there can be one for each partition, origin and tier, which is 22,000 among thirty. I did not reproduce that number.
`host.Pooled` now keeps the files that are open for reading within a quarter of the process's limit, and clients get half. The bound is below `run` and `segfile`, so that it serves both.

**What is left,** and was read in the code but not measured:

- A relay makes one call for each piece, and few at once. In the last run the county's link was idle for 40 of its 71 s, while it waited for relayed pieces. One call for a job's pieces would mend that. The county also syncs a file for each.
- Each origin's summary is patched every 10 s as if it had the link and the processors to itself, and finding its asks judges the partition. A longer wait would delay new hazards, so it needs a measurement at full size.
- An origin makes a piece again for each spoke whose hub cannot lend it.

**A hub killed.** Ten networks with 480,000 reports merged in 53 s on those three cores, with every check passing, in a build whose pool had only 8 files. But the drill killed the hub when over nine tenths had crossed. Thirty networks on the same cores had delivered 2.5% after five minutes, and I stopped them. They were short of processors from the start, and I did not run the earlier code beside them.
