# Making the picture wait only for the wire

On real links the picture took 59 s by satellite, where its bytes need 25, and 38 s on `storm`, where they need 8. The stores used thousands of core-seconds while a summary stood.

## Where the time went

A fifth of the storm, on simulated satellite links, with all six stores on eight cores. Core-seconds of all six, from one profile each. The first covers the whole merge, and the second ends at the picture.

| Step | Before | After | What was wrong |
| --- | --- | --- | --- |
| Making pieces | 34.9 | 16.9 | Each unpacked its partition's whole history, and the urgent tier did so for a twentieth of it. |
| Decoding them, and laying them out | 39.8, and the importer's check | 10.5 | The importer decoded each piece twice, and each replica once more. |
| Urgent things; the picture is claimed | 24.1 s; 27.8 s | 11.5 s; 19.0 s | |

### Pieces from layers

A piece has to be a function of its scope, and the picture has no exact frontier. That was why pieces were made from the logs. But each of the picture's *layers* has one: it names its spans, and never changes.
So a piece reads the layers that lie within its scope, and the logs only for what is left. Layers are pruned already, and can be entered at any key. The urgent tier skips other kinds by name, and a patch reads only its own facts.

| Option | Why not |
| --- | --- |
| Unpack only the pages that a patch touches | By arithmetic, a round has 20 reports for a partition of 14 pages, so it touches nearly all. |
| A cache of rows at the origin | A row does not hold what a new report can bring back. |
| Keep the summary ready during the cut | It would save at most 10 core-seconds a store, which are spent while earlier pieces cross. It would cost far more over 36 hours. |

The picture goes on merging its layers with later claims, after which they no longer fit. So the origin holds on to the large ones between rounds. They are files, and cost no memory.
In the benchmark, making a network's summary went from 40 core-seconds, without the unpacking, to about 18 with its reading.

### Decoded once, judged once

The importer has to decode a piece to check it. It now lays out the rows in that pass, and sends the run with the piece. The other replicas then ask for its verdicts, as they do for history.
On real machines each store judged 1.4 million facts and adopted 2.6.

That seemed not to work at first: on eight shared cores, no verdict was adopted. The first came exactly 10 s after the first piece, which is when a replica gives up. So the importer's answer was probably waiting for its one core, behind 256 partitions that a new crossing had made due.

### Records beside a row

Each read that found a new record made a new run of all those beside the rows, and the old one stayed until the partition was next settled. Under 5,000 writes a second that was 170 MB. The new run now replaces the old at once.

## The timeline on real links

With that done the cores were mostly idle on `satellite`, so each flight was logged. The rig is that of [the timed runs](timed-runs.md), under 500 writes a second a side. All of these are of one storm, seed 2410,
which guided the tuning. Each is one run, and others' changes came in between, so a few tenths of a second mean nothing.

| `satellite` | Urgent things | Picture |
| --- | --- | --- |
| Before | 10.5 s | 59.1 s |
| Pieces from layers, judged once | 9.4 s | 40.1 s |
| The urgent tier in one round of jobs | 8.2 s | 40.4 s |
| With the gateways' new pacer, and twelve connections ready | 7.4 s | 36.4 s |

Of the 7.4 s, 1.8 bring the link up and 0.7 get the offers. The pieces then take 4.0 to 5.0: a round trip, and 1.05 MB a link through connections that are still in slow start. The wire alone would need 1.7.

- **A second round of urgent jobs.** Each job was a sixth of what was still queued, so six streams left a sixth of the tier over. That began 3 s later, beside the hazards, and one such job took 3.3 s for 126 kB. A job is now a sixth of what is queued or in flight.
- **Waiting for a connection.** A third of the first calls found none of the eight ready, and waited 0.6 to 2 s.
- **The tiers are not halves.** Things with a hazard or in the queue take 136 kB a partition, and the rest 31. Taking them for equal made jobs of the one too large, and of the other too small.

| `storm` | Urgent things | Claimed | Picture |
| --- | --- | --- | --- |
| Before | 15.0 s | 24.8 s | 37.8 s |
| Pieces from layers, judged once | 3.7 s | 14.1 s | 14.7 s |
| The rate read every 40 ms while it decides; jobs of at most 512 KiB | 2.9 s | 12.9 s | 14.7 s |
| The new pacer; the first patches wait 2 s | 3.0 s | 12.0 s | 14.4 s |
| The later two tiers as one piece, at four stores of six; history gives up its streams | 3.1 s | 12.4 s | 13.9 s |
| At all six; a plainly slow link is known after 0.65 s | 2.6 s | 12.4 s | 13.1 s |

- **Deciding.** The rate was read four times a second, and acted on a turn later, so a look of 0.9 s ended 1.7 to 2.0 s after link-up. Read more often, it ended at 1.5 s. A backlog that seems to need over 90 s is now
  summarised a quarter of a second sooner still. The slowest start ever logged on `fibre`, 2.0 MB/s at 0.67 s, would not pass for that.
- **One job outlasted the rest:** 1.2 MB took 11.5 s, the last 2 of them alone. Nothing moved it, since it had already brought more than it was thought to hold.
- **Here the cores are still the limit.** All six of a store's bulk cores are busy from 3 s to the end. Of 371 core-seconds, judging took 113, making 63, the table of sources 49, and decoding 39.
  The store that makes the table finishes judging about 2 s after the others. Putting the table behind the verdicts was not tried: the whole merge is already late for want of it.
- **I expected more of freeing the streams.** The urgent jobs now all begin at once, and still take 1.0 to 1.5 s where the wire needs 0.6. Their first bytes come after 0.2 to 0.9 s, probably behind the history that was broken off.

| Other rows | Urgent things | Picture |
| --- | --- | --- |
| `thin`, before | 71.8 s | not by 868 s |
| `thin`, with new reports at 75 bytes each | 52.4 s; the summary got 70 kB/s each way | stopped |
| `thin`, with one signature for a bulletin, and the new pacer | 39.8 s; 90 kB/s | 521 s |
| `field`, cut for 10 s in every 60, seed 2411, before the new pacer | 12.7 s | 89.8 s |

On `thin` no store was starved: the summary kept its rate until the last 30 s, when it halved. One direction had probably finished.

On `field` a round of patches took over 3 s to begin, so it was taken for a slow link, broken off and made again. It now has 12 s.

## Summaries that should not have been

On `fibre`, with stores of four cores under 5,000 writes a second, a summary began although the wire needed 12 s, and the merge collapsed. Two causes were found by reading, and neither was confirmed on that run.

- The rate that a store measures is also that of the stores' processors. It now goes by the best rate of five minutes, and asks for none while its fetches wait for room or its timers are late.
- One answer that took over 450 ms was taken for a dish. That was then seen on `storm`, at one store of six. The gateway is now asked for the least round trip that it has timed.

Fetching the urgent tier at once, as the way to measure the link, would save a second on `storm`. By the profile it would add about a twentieth to the processor time of every merge on a fast link, so it was not built.
