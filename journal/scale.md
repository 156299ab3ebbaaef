# Scaling out on real machines

The question was what breaks between three stores on one machine and a hundred a side on their own. The machines were
one-core virtual ones unless said, with tunnels that make each packet dear. [Sizing](../docs/sizing.md) has today's figures, and [the rehearsal](rehearsal.md) what came after this.

## Runs

| Run | Commit | Result |
| --- | --- | --- |
| Power cuts, partitions, a replaced machine | `23f6828` | Passed at the first try. |
| `storm`, a gateway killed | `23f6828` | 171 s. Stores were out of processor: median write 18 s, 11,686 turned away. |
| `satellite` | `23f6828` | 420 s. The backlog was in after 300 s, and then overloaded stores lagged behind the new writes. |
| Both again, once claims had moved into arenas | `0028974` and edits | 112 s and 301 s. New reports: 63 s and 281 s at the 99th percentile. |
| `satellite`, with small spans first | `ca8ef5c` | 320 s; new reports 104 s. Stopped before its check, to free the machines. |
| The full storm on three one-core stores | `23f6828`, `33c65d7` | Ingest ran at 46,000 a second a side falling to 19,000, and then at 30,000. Both abandoned. |
| The same, pinned to one core for the merge only | `ca8ef5c` | 142 s. |
| 100 stores, 960,000 field nodes, 345 machines | `0028974` and edits | Collapsed. Enrolment had not finished after five minutes. |
| The same, with paced pings and time rounds | `33c65d7` and edits | Enrolled and connected in 144 s. Ingest was about 340,000 a second a side, judged by one store's disk. Abandoned. |
| 100 stores, 96,000 field nodes, a wider window | `ca8ef5c` | Under 260,000 a second a side. Abandoned. |
| The same, with rests between calls, 2 × 30 million | `67140a6` | 330,000 a second a side. Merged in 58 s, of which 28 came after the import. Passed. |
| 12 stores, before and after the rests | `ca8ef5c`, `67140a6` | 14,000 and then 28,000 a second a side, against 39,000 for three stores. |
| Five networks on one machine | `33c65d7` and edits | Did not start: the lab took ports that this kernel also hands out. |
| 1,000 machines, then 355, then 32 | | None could be had. The ceiling run was not made. |

These ran on one-core machines of 4 GiB, on code between `014e58c` and `ddd99a8`. Their logs and exact commits were lost,
and the figures are from notes made at the time.

| Run | Result |
| --- | --- |
| The full storm, three stores a side, uncapped | 110.9 s. Passed; 0.17% of records were redundant, and the largest store peaked at 3,147 MiB. |
| The same on `storm` links | 145.8 s. |
| The full storm, 12 stores and 12 gateways a side, uncapped | 35.7, 41.0 and 43.4 s: 3.1, 2.7 and 2.6 times as fast. The slowest machines decided. No check was completed. |
| Ingest, a side | 42,000 a second with 3 stores, 114,000 to 119,000 with 12, and 510,000 with 40. |
| 40 stores and 3 gateways a side, scale 1.7, 97 machines | 44.7 s, unchecked. |
| 74 stores and 12 gateways a side, scale 10, a million field nodes, 233 machines | Enrolment took 380 s, and 100 million observations were saved in the next 45. Then a swarm was killed for memory: the busiest device's outbox. The outcome of a second try was lost. |

These ran on eight cores of one machine.

| Run | Commit | Result |
| --- | --- | --- |
| 4, 6, 12 and 4 stores under load | `6126865` | Passed; no read or write failed. |
| Five networks | `6126865` | 8.2 s. Passed; 40 of 36 million records were redundant. |
| `--faults --seed 7` | `b8bc38b` | Passed, with four map changes among its faults. |
| The ceiling's busiest partition and two others, on three one-thread stores a side | `b8bc38b`, with a filter in the storm | 29 million observations from a million sources merged in 19.7 s, in 2,088 MiB. Passed; the check took 171 s. |
| The ceiling's busiest swarm of each side, alone | `b8bc38b`, edited likewise | 16,667 TLS connections and 22 million observations stayed within the swarm's 2,700 MiB. |
| Scales 0.1 and 1 on three one-thread stores a side | `b8d7225` | 3.1 and 21.6 s, peaking at 1,009 and 2,560 MiB. Both passed. |
| 3 and 12 one-thread stores a side, scale 0.3, unchecked | `b8bc38b` | 44 and 64 core-seconds. The rise was even over all functions, so it is likely that of 48 processes on eight cores. |

These ran side by side on 359 one-core machines, which were about twice as fast as those before.

| Run | Commit | Result |
| --- | --- | --- |
| The ceiling, under 5,000 writes a second | `84eb539` | 364 s, of which 60 passed between the last fetch and the last import point, and 24 in the status. The check then killed [at least two stores](bugs/exports-end-a-small-store.md). |
| The same from its snapshot, under 100 | `327ff3e` and the fix | 102 s. Passed, in a check of 651 s. Of the records that crossed, 2.7% were redundant: probably writes that were handed on in the rush, and so are in two logs. The fix as run was one limit for the process, which `2401b68` makes one for the store. |
| 1,000 machines | | Not tried. Time ran out, and the budget would have covered only part of the storm. |
| The full storm on three stores | `84eb539`; the last `327ff3e` and the fix | 62.7 s; from the snapshot, 86.7 s on `storm` and 81.8 s uncapped. Passed. |
| A tenth of it | `84eb539` | 10.0 s. Passed. |
| The full storm on twelve | `84eb539` | 18.8 s; from the snapshot, 22.1 and 21.1 s. Passed. |
| Five networks | `84eb539` | 52.9 s. Passed. |

## The ceiling, on release 0.1.0

The machines had one core and 4 GiB, and their traffic went
through tunnels on that core, so a store under load kept about half of it.

2 × 600 million observations about 20 million things, on 285 machines. Each side has 100 stores, 12 gateways on `fibre`
links, and 30 swarms of 16,667 field nodes, each node with its own TLS connection and clock. Clocks drift, some node is paused
every 10 s, and every link is cut every 30 s.

    entente drill --hosts … --scale 10 --sources 500000 --stores 100 --gateways 12 --step 36h --link fibre --pause-every 10s --drop-every 30s

Enrolling and connecting the million took 142 s. They then all uploaded their outboxes, up to 15,000 a side at a time, in 719 s.
The rate fell from 5.9 million a second, with the largest outboxes, to under a million with those of a few hundred.

| Traffic a side, each second | Commit | Merge | Half the stores | Writes, 99% | Reads, 99% | Check |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 writes, 1,000 reads | `84eb539` | **364 s** | 158 s | 2.5 s | 7.3 s; 437 of 727,860 failed | Stopped: its exports ran stores out of memory, which `2401b68` fixes |
| 100 writes, 20 reads (`--again --writes 100`) | `327ff3e` and that fix | 102 s | 68 s | 0.6 s | 1.1 s | Passed, in 651 s |

Both keep the promise of 600 s. Under the standard traffic the merge **misses** its goal of 120 s, for want of processors:
the links needed 33 s. The second merge began from the first's snapshot, so with restarted stores and without the field nodes' idle connections.
Of the records that crossed in it, 2.7% were redundant. No run has used more machines; the rest of a thousand would be more swarms.

## Growth, on release 0.1.0

Three or twelve of both stores and gateways a side, on 17 or 57 machines: `--step 12h --writes 100`, at `84eb539`. Every run passed its check.

| Scale | A side | Link | Merge | From the snapshot | |
| --- | --- | --- | --- | --- | --- |
| 0.1 | 3 | `open` | 10.0 s | | |
| 1 | 3 | `open` | 62.7 s | 81.8 s* | Ten times the data: 6.3 times the time, 2.5 times the memory |
| 1 | 3 | `storm` | | 86.7 s | The smallest deployment; its links needed 81 s |
| 1 | 12 | `open` | 18.8 s | 22.1 and 21.1 s | Four times the nodes: 3.3 times as fast, and 3.7 to 3.9 from the snapshot |

\* At `327ff3e`. The slowest machine decides each merge; the slower 12-store figures against the faster 3-store one give 2.8 and 3.0.

**Five networks**, fully linked, converged in 53 s on 41 machines (`84eb539`, `--networks a,b,c,d,e --scale 0.1 --step 12h
--writes 100`). Of 120 million records that crossed a link, 2,492 were redundant. The links carried 8.30 bytes for each
observation delivered, against 8.25 between two networks.

**From 4 stores to 6, 12 and 4**, with a store killed in each move, took 3.4, 4.6 and 4.6 s. None of 2,511 reads or 12,554
writes failed, and nothing was lost; the slowest write took 0.8 s. This ran on eight cores of one machine (`6126865`,
`--scale 0.05 --step 3h --stores 4 --resize 6,12,4 --writes 500`).

## Bottlenecks

| What | How it showed | What was done |
| --- | --- | --- |
| Every read of a busy fact judged all its claims | A fifth of a store in the merge. Claims and readers both grow with the network. | Readers share a judgement, within a third of the cores. |
| Pings every 8 ms, and work handed on after 12 ms | Handing on closes a connection, so handshakes took 43% of a store, which made more peers late. One store opened or accepted 57,000 connections in six minutes. | The pace stretches with the number of stores. Barrier calls to one peer are bounded. |
| Time rounds fell back on the committee whenever witnesses were slow | In the same collapse, one store entered an era 34 times. | From 32 stores, rounds, polls and patience stretch. |
| Enrolment sent every name to every store | Read in the code. | A request can be divided by partition. |
| Enrolment unpacked every private block again for each name | Read in the code, after it took 380 s for a million. | A partition's names are looked up in one pass: 142 s, on faster machines. Drawing the storm is likely most of that. |
| The busiest device's outbox | 2.4 million reports in one step killed its swarm for memory. | The swarm sends the start of an outbox before it writes the end. |
| A batch is split over every writer | Calls held a dozen records, and the kernel and tunnels took two thirds of each core. | A writer joins what it is sent, and senders rest between calls in a rush. |
| An export held a whole thing in memory | On paper: the busiest thing has 16 million records at ten times the storm. | History is paged through a window of 600,000 records. |
| Every status judged the busiest facts again | Suspected of the 28 s above, when 200 stores are asked at once. | Those who wait share one count. |
| Each swarm draws the whole storm | A minute before its first upload. | It skips most work for other swarms' sources: 750 ns a draw became 440. |
| Exports at once | Stores killed for memory. | A store opens few windows at a time. |

The fixes to reads, pings, time rounds and the sending of names went in together, so which mattered most is not known.

## Wrong guesses

- That calls would batch themselves under load. They do, but only once every core is full, and by then the busiest
  store has no time left for records. A wider window alone changed nothing.
- That pacing was needed only past twelve stores. Twelve were already three times slower than three.
- That new reports were late on `satellite` only because those made while the link came up joined the backlog. Fetching
  small spans first helped, but the median is still 10 s. The cause is not established. The likeliest is that the live
  stream is one TCP connection among seven on a lossy link, and waits for each bulletin to be stored before the next.
- That a rehearsal of the busiest partition alone would find the ceiling's limits. It merged in 20 s and its check passed, but
  it had one export at a time, and none of the traffic between a hundred stores.
- That twelve stores could be only 1.5 times as fast as three. That storm was too small to hide the fixed costs.

## Still short

Under 5,000 writes and 1,000 reads a second, the ceiling took 364 s against a goal of 120. The stores spent 28,800
core-seconds, against 9,900 under light traffic, and one machine that seemed to have finished importing was still about 60% busy.
Four stores were profiled, three of them among the busiest. Each got 35 to 46% of its core.

| Of their time | What | What might help; none was tried |
| --- | --- | --- |
| 26% | Verifying and storing blocks, which is the merge itself | |
| 15% | Judging, over half of it in the background sweep, whose rest is capped at 20 s | Judging busy facts incrementally |
| 14% or more | Collecting garbage, probably through a million tellers' pointers | Tellers without pointers |
| 10% | Reads of busy facts, which have hundreds of thousands of claims; likely the 437 that timed out | The same as for judging |
| The rest | Mostly single writes, each in calls of its own between a hundred stores | Clients that route by partition |

The drill also gives the placement no weights, so a store with the busiest partition holds as many others as any.

An export unpacks a partition's blocks again for each window, so its time grows with the square of the partition.

## At ten times the ceiling, on paper

That is 12 billion observations, 10 million field nodes and 1,000 stores a side.

| What breaks | Why | What it would take |
| --- | --- | --- |
| 256 partitions | They give work to at most 768 stores, and 47 million records each. | More partitions, which changes the format of logs. |
| The busiest thing | About 1% of everything: 160 million records and millions of claims on three stores, judged whole. | Splitting a thing by source, and judging incrementally. |
| The table of tellers | About 400 bytes for each source, on every store that has met it: 4 GB. | Tables for each partition, without pointers. |
| Write fan-out | Rests grow with the number of stores, to 7 s. | Clients that route by partition, or a tier that gathers. |
| The time committee | Every store polls the same few. | A tree of trackers. |
| Status | It asks every store, so asking every store for it is quadratic. | Asking a few, and comparing the rest by their own figures. |
| Exports | The busiest partition would be unpacked 350 times over. | A cursor that keeps its place in each block. |
| Gateways | Each store watches every gateway, and twelve `fibre` links need 5 minutes for 48 GB. | More links, with each store using a few. |
