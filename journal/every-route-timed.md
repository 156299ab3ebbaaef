# Every read route and bulk command, timed

[The script](experiments/morning/everything.py) ran once on each of two merged storms, at `--scale 0.002` and `0.05`. That is 8,000 and 200,000 facts, from 240,000 and 6 million observations.
Both networks and the commands shared four cores of a busy machine, **whose speed varied by a factor of two between runs**. So the table can show what grows faster than its job, and nothing finer.

| | Small | Large |
| --- | --- | --- |
| The status, health, sources, treaties and other routes that read no facts | 1 to 13 ms | 1 to 17 ms |
| One fact, thing or history, also at an earlier time | 2 to 6 ms | 2 to 8 ms |
| One thing's observations, arrivals, evidence or lineage | 3 to 98 ms | 4 to 49 ms |
| A page of a list, the queue, a search, totals or a tile | 7 to 22 ms | 27 to 80 ms |
| A filter that matches nothing | 16 to 22 ms | 102 to 151 ms |
| All arrivals; held-back reports; a page of the feed | 29; 84; 92 ms | 73; 81; 119 ms |
| A situation report | 0.15 s | 0.47 s |
| A merge's changes, the first time | 0.4 s | Over 6 s, and 3 s in another run |
| Exporting CSV; GeoJSON; CSV of an earlier time | 0.11; 0.14; 0.76 s | 2.5; 1.5; 6.8 s |
| Every observation, as 2.4 GB of JSON from the large storm | 1.3 s | 36 s |
| Importing 40,000 or a million placed rows; and again | 3.2; 1.4 s | 64; 23 s |
| Piping 4,000 or 100,000 reports through the agent | 0.5 s | 12 s |
| Carrying on a drive, after those: export; import | 1.1; 1.3 s | 3.2; 6.7 s |
| A backup; verifying it; restoring it to three empty disks | 1.8; 0.5; 2.0 s | 3.8; 3.9; 28 s |

Nothing grew faster than its input. `/v1/clocks`, `/v1/reported` and the OGC routes were not timed, and no read was timed on the full storm.

## The worst gap: importing

Reading a row costs about 3 µs, and loading an unchanged one cost 40 µs of processor time, between the importer and the stores. Two parts stood out in a profile of 200,000 rows.

**Decoding what the feed last said** was 40% of the importer's time when nothing had changed.

| A page of 800 facts, three runs | ms | MB allocated |
| --- | --- | --- |
| `encoding/json` | 8.6 to 9.3 | 1.9 |
| `segmentio`, which the client already had | 3.9 to 4.4 | 3.2 |
| Version 2 of the standard decoder, behind the old interface | 3.6 to 4.3 | 0.8 |
| **Version 2 with the old rules, but for its checking pass** | 2.6 to 3.1 | 0.8 |

We took `segmentio` first, and the import gained nothing. It gives each list room for ten members, and a fact's list has one, so page faults ate the gain.
Its stream decoder also takes a connection that is cut between two lines for a clean end.

**Reading each row's citations** at its writer was 12% of the stores' time in a first load. They are plain texts, and are now cut up as the recall of a feed already did.

**The gap is narrower, and not closed.** By those shares a repeated load should cost a sixth less, and a first one a seventh. The machine was too unsteady to show that in the whole.
What is left is flat. An import recalls, judges and spells every fact of its feed for each of its passes. To close the gap, a store would have to say by a digest that a partition's rows have not changed.
