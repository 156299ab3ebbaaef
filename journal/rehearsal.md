# A thousand processes on twenty machines

## The problem

Release 0.1.0 stalled at 256 stores a side, and a run on 999 machines costs too much to debug on. So 999 parts share 20 machines of eight cores:

    entente drill --hosts … --scale 1 --sources 100000 --stores 256 --gateways 12 --step 36h --link fibre --writes 5000 --pause-every 10s --drop-every 30s

A store then gets about a sixth of a core, since the machines' tunnels take a fifth of each and the swarms their share. That is harsher than the real thing, which
is its use: whatever feeds on its own slowness shows. The swarms no longer hold uploads back, so all 200,000 devices begin at once.

## The runs

| Run | What was new | Uploads | Merge; half the stores | Stores' core-seconds | Writes, 99% | Crossed twice |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | [Cheaper calls](single-calls.md#a-second-round), one lookout for each peer | Collapsed: 2 million in 82 s, then machines ran out of memory | | | | |
| 2 | The window's floor; no stampede; busy trunks kept | 210 s | Stood still at 99%, with 850 MiB a store | | | |
| 3 | One fetch for a partition's readers; audits paced; 2 GiB. From run 2's snapshot | | 66 s; 23 s | 5,681 | 5.4 s | 0.43% |
| 4 | Seed 2; 1.5 GiB and `GOGC=60` | 264 s | 94 s; 16 s | 7,150 | 3.5 s | 1.78% |
| 5 | A refusal ends no other attempt; more patience. Seed 3, 2 GiB, `GOGC=100` | 230 s | 59 s; 19 s | 4,704 | 4.5 s | 0.30% |

Runs 3 to 5 passed their check, and no call failed. Other work on the merge went in between them, so their times do not measure the change in their row. The changes of a row were not measured apart.
In run 5, after the 30 s in which swarms write down their outboxes, no interval of 10 to 20 s saved under half the median rate until 99% were in.

Before that, 40 stores a side on one machine took 82 s to upload 6 million, and 45 s with the cheaper calls and the lookout.

## Bottlenecks

| What | How it showed | What was done |
| --- | --- | --- |
| A timer for each upload and writer | 7.5% of a store at 40 stores | One `lookout` for each peer; 2% in run 1. |
| The window's floor grew with the network | At 256 stores it was 100,000 reports a store, half a minute's work. The first slow upload *raised* the window to it. | The floor is at most 256 KiB. |
| Clients stampeded | Handshakes were 26% of a machine. Each swarm shunned most stores, crowded onto the rest, and probed every shunned one over a new connection. | A client probes only its own favourite, less often after each late probe. With over half the stores doubted it stays where it is, as Envoy's panic mode does. 9% in run 2. |
| A late answer closed a trunk | 200 "gateway stopped answering" on one machine, each followed by a handshake | It is closed only if the kernel has unacknowledged bytes. One in run 2. |
| Readers of the busiest partition | A replica that was short of memory refused appends. Then 1,677 barriers each fetched and unpacked the same records, which took 47% of its heap. | One fetches while the rest wait. A store that is short of memory passes reads on, and serves 1,024 at most. A trunk's handler hears when its caller gives up. |
| Slow stores passed for slow links | At 40 stores, importers that had waited a second for a handshake asked for summaries, and a tenth had been imported after 70 s. | One of many stores measures for 50 ms for each store first. Runs 4 and 5 made no summary. |
| The same, for tables of sources | In run 5 one store spent 40% of its time reading its whole network's records. | A large network makes a table only behind a summary. No run has had this. |
| Audits | With three partitions a store began them 12 s into the merge: 13% of a machine. | They are spread over the hour, whatever a store holds. |
| Work that grew with the network | Every store asked one for an inventory every 30 s (3% of that one's machine), and compared all writers ten times a second (1.4%). | Both are paced by the number of stores. |
| A refusal ended an attempt at another store | 33,000 uploads were broken off or failed in run 4, and 1.7% of records were appended twice. | The first attempt runs on: 20,000, and about 0.14%. |

## What is left

- **The busiest partition decides the merge.** Half the stores are done in a third of the time. One of its replicas spent 44% on the busiest facts, mostly for their readers.
  The status then takes 19 to 30 s more. Weights for the placement would take two ordinary partitions off those stores, and not divide this one, so the drill still gives none.
- **Calls are about half of the stores' time.** At 20 writes a second a store, nothing shares a call.
- **A rush is mostly refusals:** 3.1 million for 230,000 uploads, and 880,000 probes. A longer `Retry-After` would spare them, and [slow the recovery](fair-shares.md#one-rule-for-every-pool).
- **0.3% cross twice,** against an aim of 0.1. A retry is appended again if it reaches another writer or has a narrower stamp.
- **An export** still reads each block once for every window, which is a small quadratic term.

## Twelve stores against three

With a machine of four cores for each store, twelve stores and gateways merged the full storm in 8.8 s, and three in 39.1 s: 4.4 times as fast, in one run each (seed 4, `fibre`, the usual traffic).
No record crossed twice among twelve. The three's run was stopped before its check. In hourly steps their uploads sometimes fell to a tenth for ten seconds, probably while a step's last devices waited out a refusal.

## Wrong guesses

- That stores' handshakes with each other sank run 1. Those were few; the swarms' were the load.
- That a call which nobody awaits ends soon by itself, so that a trunk needs no way to cancel one. That held until reads went by trunk.
