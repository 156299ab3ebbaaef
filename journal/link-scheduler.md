# One bad path never stops the merge

## The problem

Release 0.1.0 gave each gateway its next fetch when it finished one, and took any byte for health. Each of these left reports uncrossed
for over ten minutes, most with every link shown as up and no alarm.

| Fault | Cause |
| --- | --- |
| A link loses packets over 1,400 bytes | Heartbeats are one byte. Its fetches timed out and went back to it, as the least loaded link. |
| A 64 kbit/s stand-by beside two of 15 Mbit/s | A block given to it stayed there. |
| A store reaches its peers and no gateway | It was still the importer of a third of the partitions. |
| A full disk | The store went on answering, without the imports. |
| Many long notes on one thing | Blocks counted as small by their records, so all were repacked before a byte was sent. |
| A key retired as stolen | One round trip for each of thousands of tiny blocks. |

## What was chosen

**A pure scheduler** (`internal/federation/schedule`), with time and bytes as inputs. Its test drives a model of links that die, trickle, refuse
and recover at random; 10,000 seeds take 25 s. Every rule below that is marked *model* came from a seed that failed.

**Move, do not race.** A broken fetch already resumes at the byte, so a move costs a handshake and what was in flight. A race would cost the rest of the
block twice. Racing was not built.

**Count echoes, not seconds.** A deadline for padding to cross suits no two links: heartbeats can wait two minutes behind a healthy backlog. Soundings wait in
the same queue, so eight of them overtaking the padding is evidence on any link. Proving each link before it opens would cost every healthy one a round
trip, so the proof comes afterwards. Always using small segments would cost 0.6% more headers; they are used only after a failure.

**Hand over by report.** Stores tell each other, as they repair, whether they can import. One that steps aside stops, so nothing crosses twice.

**An HMAC for the watch, not signatures.** By arithmetic, a signature on each heartbeat adds 1.2 kbit/s to an idle link of 4.2, and 12 bytes of HMAC add 0.25.

## Figures

Real processes. The first three and last three rows have real packets through a TUN device. The machine was shared and busy, with load averages of 25 to 140 on 32 cores.

| Case | 0.1.0 | Now |
| --- | --- | --- |
| One of three links loses large packets; a million reports | Stalls | 5 s; 16 s in a later run, under more load |
| The only link does | Stalls, in silence | 17 s |
| A stand-by beside two fast links; 4 million reports | Stalls | 7 s |
| A store without gateways | Stalls | 2 s |
| 8,000 reports under a stolen key, through a relay, by satellite | Stalls | 7 s |
| Ten closures behind 6 MB of notes at 1 Mbit/s | 42 s | 0.5 s |
| A merge that needs 20 s, while a third network's link flaps | 58 s | 20 s |
| Urgent things, 6% of a merge of 28 s, with 5% loss | 16 s | 6 s |
| Three gateways on one dish of 64 kbit/s: share kept; median delay of a new report | 24%; 34 s | 41 to 45%; 1 to 2 s |
| 1 Mbit/s by satellite, up 5 s in 15: share kept | 9% | 26% |

## What went wrong on the way

**Moving work made a thin dish worse.** The first scheduler moved any slow fetch to an untried link, and reopened any late watch. On a shared dish every
link is slow, and each move cost a handshake and a window of data. Moves now need evidence of a good link; hopeful ones come 10 to 40 s apart.

| The dish of 64 kbit/s, step by step | Share kept |
| --- | --- |
| 0.1.0 | 24% |
| Moves and shedding | 9% |
| Moves only on evidence; 16 connections at the start in place of 28 | 28% |
| Jobs of two seconds, since TCP's first window alone is twice that link's queue; smaller pieces at the receiving gateway | 39% |
| A window at the sending gateway; spares replaced lazily | 41% |

**A choked scheduler could not find a good link** (*model*). Its tiny jobs ended on a good link before that was measured, and the next went to a bad one in turn.
A link now keeps its turn while its jobs end early. A link that failed once was never moved to again, and a failing link that had been fast kept a slower, working one idle (*model*).

**Urgency belongs at the asking gateway.** The sending one takes an answer for done once it is in a socket, and a small urgent fetch fits there whole. The first scheduler
took the urgent things from 16 s to 10 s. Holding bulk requests at the asking end made it 8 s, and the later changes 6 s.

**Keeping the backlog across a cut broke a simulated link of 50 kbit/s.** Fetches now start before the watch, and the pacer began at 320 kB/s, so minutes of data
lay in front of every other call. A window of 32 KiB, which triples with each prompt echo, mends that. Its first form held a satellite link at 55 to 70% for over 10 s: the window
lowered the measured rate, and a sounding behind one piece looked like a queue. Neither now counts during the start.

**Room for each bulletin bounded nothing,** since bulletins come ten times a second. It is a rate now.

**The brief link is only just good enough.** Two of its five seconds go on handshakes and the first request, and the rest is TCP's start, whose losses there is no time to repair. Runs differ by two points.

| Step | Share kept |
| --- | --- |
| The backlog outlasts the link | 12% |
| The pool is dialled with the first handshake; dials 0.85 s apart; smaller pieces | 17%, over three spells |
| Streams follow the last rate: one for each store in place of two | 24% |
| With a pool of 11; of 6, in place of 8 | 23%; 24% |
| With the pacer starting at half the rate, which would slow every satellite link and was not kept | 27% |
| With spares replaced lazily | 26% |
| With the window as well | 24 to 26% |
| With a window that doubles, and only on an empty queue | 24 to 28%; not kept |
| With a new link resuming the pace of the last | 23 to 25%; not kept |

## The healthy merge

`entente drill --scale 0.02 --seed 5 --writes 500 --link open,fibre,storm,satellite`, one run each, at a load average of 70 to 90. Each cell is 0.1.0, then now.
Runs at a scale of 0.1 did not finish on the busy machine, with either build.

| Link | Merge | Urgent things | MB on the link |
| --- | --- | --- | --- |
| `open` | 1.79 s, 1.44 s | 1.05 s, 0.70 s | 19.87, 19.73 |
| `fibre` | 0.94 s, 0.99 s | 0.89 s, 0.75 s | 19.73, 19.79 |
| `storm` | 2.52 s, 2.45 s | 1.59 s, 1.11 s | 19.86, 19.88 |
| `satellite` | 10.49 s, 10.38 s | 7.85 s, 5.49 s | 20.43, 20.64 |

The simulated satellite link carries 86% payload, where it carried 87%.
