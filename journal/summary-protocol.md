# How a summary crosses a link

The rule and the codec showed that a ninth of a backlog's bytes give all of its verdicts. This is about the rest: who makes
a summary, of exactly what, and what a replica may claim for it.

## Breaking the plan before building it

The plan had the origin make a summary from its picture when a watch opens, send patches as its picture changes, and the importer
fetch a partition again whenever its exporter changed. Each fault below was thought through against that, and not run.

| What happens | What broke | What was done |
| --- | --- | --- |
| A write lands while rows are made | The picture has no exact frontier to name, so an honest origin's rows cannot be compared with its history. | Rows are made from the logs, at a stated cut. |
| The exporter dies midway | Its successor holds another frontier. On a thin link that flaps, a partition might never finish. | A piece is a function of its scope and the policy. Any replica makes the same bytes, and a fetch resumes at the byte. |
| The origin chooses the cut | An imported block cannot be cut, and news arrives in blocks that end wherever a bulletin did. No patch could be checked. | The importer chooses the cut, from the offers, so its blocks end there already. It costs one round trip. |
| The origin joins blocks after offering them | It sent a block whole if under 2% of it was not asked for, which reaches past the cut. | It never sends past the end of a span. |
| A patch overtakes its piece | Pushed patches need an order across streams and exporters. | Patches are pulled, one at a time for a partition, and name the state of the chain. |
| Two stores import one partition | Two chains, each right, mix into a wrong one. | A replica judges one chain, and replaces it only with a better one. |
| A replica refills, or lags | A point passed on from a peer claims what this replica does not hold. | No point is passed on alone. A replica works its own out from the pieces and records that it has. |
| The policy changes between two tiers | A thing moves from one tier to the other, and is in neither. | The chain then has no basis, and no point. Its replacement comes as one piece, so the old rows stand until then. |
| The origin loses part of the cut | The summary never retires. | It is given up once the import point passes its own. |
| A liar changes its policy after lying | The rows can no longer be made again. | A replica keeps the policy under which a chain matched. That does not outlast a restart. |
| Every thing has one report | The summary is as large as the history. | The request says how many bytes are too many. |

Once the importer chose the cut, the origin needed no state at all, and the check for lies became "make it again and compare".

## What running it broke

| Found by | What was wrong | What was done |
| --- | --- | --- |
| A test in simulated time | An idle exporter's first point was a second old, so it lay before the link's return. An import point soon has a successor; a summary has none until all of it has crossed. | The first bulletin of a watch waits for a round of time. |
| A drill at a seventh of the storm | 840,000 records of history crossed ahead of the urgent tier. Most logs of the urgent lane are small enough to pass for news. | Whatever was there before the watch is history, however light. |
| The same, from a snapshot | The urgent tier was in after 5 s, and its point showed after 29 s. The origin had restarted, and one era was shown for both points: the old one. | The older point is carried into the newer era. |
| Reading that code again | With no crossing between those eras, the new point did not count as later, so no summary was asked for at all. | The point is heard before it is compared. |
| 3 runs in 18 of a test on one core | One store's share was under 30 s, so it fetched history, and that set the picture's time. | Once any summary stands, every store asks for its own. Then 18 of 18 passed, in 6 to 11 s. |
| The simulation, 1 stalled seed in 5 | A mutex was held across the disk. A hung disk would have held up a store's figures. | It is a turn, and the figures read the last look. |
| The simulation, 2 seeds in 60 | A fact was queued for a repeat whose original the origin had yet to be asked about, under a point that covered all its reports. | Such a fact is read with no point. Holding back the whole partition's point would leave none under live traffic. |
| Writing the console's test | A backlog that is uploaded as the link returns is all offered as news, and would never be summarised. | Over 15 s of news counts as backlog. |
| A drill with the link cut for 10 s in every 60 | New reports took 89 s at the 99th percentile. Those saved during a cut come in one offer with the history before them, and waited with it. | Whatever is light, and lies beyond the summary's first cut, is news. |

## When to summarise

No link says its rate, and the rate before the cut is no guide to the link that comes back. The full storm's history takes about 11 s on
three links of fibre and 72 s on three of 15 Mbit/s, so 30 s lies well between them. The trouble is deciding in time: measuring takes
several round trips, and a dish has only 8 s for the urgent tier. So a partner that takes over 450 ms to answer is taken to be behind a dish of 5 Mbit/s. On
any other link, history is fetched for 0.9 s, and a summary begins if the wait seems over 60 s, or after 2 s if it seems over 30.

That first look was 0.4 s, until four stores' readings were logged on simulated fibre, sharing eight cores with their partner. At half a second three read 5 to 12 MB/s,
and one 1.2, which for the full storm would have begun a summary at every store. It read 2.0 at 0.67 s, 3.6 at 0.84 s and 6.0 at 1 s. The longer look costs slower links half a second.

A wait of 30 s is not enough by itself. Half a megabyte on 50 kbit/s passes that test, but only a few partitions had enough for a piece, and the picture waited for the others' history anyway.
The pieces' calls also filled a queue that heartbeats share, so the link was dropped for silence, and 4 runs of the simulation's slow flapping link lost a whole round or the link. With no summary
under 2 MiB, 32 of 32 passed, but that also denied one to a backlog on six things, which gains most. So the least is 32 KiB for each partition that has any; 8 KiB still failed once in nine. A backlog of 19 MB on such a link, in simulated time, kept it up and gave the picture in 145 s. It has not been tried on a real one.

## On real links

The full storm, three stores of eight cores a side, real loss, 500 writes a second a side. One run each, so a second or two means little.
Summaries took 0.78 bytes an observation, and 0.83 with their patches.

| Three satellite links | Urgent things | The picture is claimed | And every verdict is settled |
| --- | --- | --- | --- |
| 0.1.0 | 33 s | | 286 s |
| Wire time alone | 2 s | 25 s | |
| As first built | 10.2 s | | 68.8 s |
| The same, with the logs' new one-pass import | 11.3 s | 45.6 s | 48.7 s |
| Light history deferred, large first jobs, cores for pieces first, a round trip less | 10.05 s | 43.7 s | 46.9 s |

The last row's changes were not timed apart. They doubled what had crossed by 15 s, from 14 to 25 MB of both directions, and gained only 2 s at the end: I had expected
more, and had not counted on the tail, where the last megabyte takes 4 s. Of the urgent tier's 10 s, about 3 go before the first request can be made, and 7 on 1 MB a link through cold connections.

On three links of 15 Mbit/s, 79 of 94 MB had crossed by 15 s, yet the picture took 37 s. The six importers finished after 12, 14, 17, 18, 25 and 35 s. Those that
finished began on history, and left the last a fifth of the links. I had relied on the gateway, which holds history back for a summary, but for 8 s at most.

Patches are dear at the origin, which reads all of a partition to change twenty things: 174 core-seconds a store in a merge of 276 s, at one round in 15 s. They are now paced by that
cost, and no longer rank above history at the gateway, where they held it back for as long as they took to make.

On one link of 1 Mbit/s, urgent things took 72 s, and the picture had not come when the run was stopped at 860 s. Five stores had finished by 768 s, and their patches seem to have
starved the sixth. Patches now wait for the last store, as history does. New reports cost 85 bytes each, nearly all with a signature of their own, and took 40% of the link. They are now
gathered for 2.5 s while they crowd a summary, which should bring that to about 16%. That is arithmetic: it has not been timed. Nor had holding history back for the last store, when this was written.

A summary defers the urgent lane's records, which on a lossy 1 Mbit/s link then came after 16 s of a merge of 38. With so slight a backlog let through, they come after 8 s of 34; with no summary, 6 of 32.

One seed of 340 credited a vote to another source. That, and relays, are in [making the early picture right](summary-is-right.md).

## Not built

- **Patches before the last tier.** Until a partition has all three, a new report only stands beside its row, and a fact that it leaves in doubt stays queued. On a thin link that can be minutes.
- **Ids for one thing,** in place of its partition's history, before a ruling. The codec can give them, but only in a patch, and a thin link has no patches for its first minutes.
