# Letting the first replica judge first, and using idle cores

These were built, and **are not shipped**. [The patch](experiments/first-replica-first.patch), on `4408a61f`, has both, with their tests.
The build that was timed brought the picture about a tenth sooner, but doubled the slowest writes. The patch mends the likely cause, and has not been timed on an idle machine.
[Idle cores alone](#idle-cores-alone) take 5% off a quiet merge, and slow its writes.

## The problem

The aims were the full storm on `fibre` in 1.25 times the wire's time, and a quiet tenth of it sooner than ClickHouse. **Both are still missed.**

Half the storm, under 5,000 writes and 1,000 reads a second a side, on 32 EPYC threads, gave this timeline at `829dbc8f`. The wire needed 6.1 s.

| From link-up | What happens | Idle threads |
| --- | --- | --- |
| To about 1.5 s | Offers, and the urgent lane | 46%, then 18% |
| To 10.8 s | Passes and verdicts, in turn | 8% |
| To 11.6 s | The status judges what the traffic has changed | 20% |

Of the stores' 280 core-seconds, passes took 80, judging the import 80, and judging single writes 13. The rest was mostly the traffic.
A log of every pass at a tenth of the storm showed each fact judged once on each replica, and each large block in one pass. So no large part of the work is done twice.

## Options

| Option | Outcome |
| --- | --- |
| **The first replica judges at once, and the others after the rest of the import.** They send it their lists and statuses meanwhile | Built. It moves work and removes none. The routing is a hint, so no answer depends on it. |
| The others put off their pass as well | Not built. A ledger needs a block's outline to store it, so each head would be read twice, for an estimated 2 to 4% of the merge. Reads of one fact would have to be sent on too. |
| Bulk work on every core, always | 6% off the merge under traffic in two runs of three, but the median write went from 25 to 35 ms. |
| **Bulk work on every core while a store has under 100 writes and reads a second** | Built, and [timed by itself](#idle-cores-alone). |
| Blocks that keep superseded records apart, under a signed count and sum | Not built. It might save 15% of passes and verdicts together. It needs a new format beside the old, and gains nothing where copies are suspected. |

## What each gains

One build ran `entente drill --scale 0.4 --again` in turns on 32 idle threads, with switches for the order and for the bulk cores of each store, which has six. Every check passed. The wire needs about 4.9 s.

| On `fibre`, under traffic | Imported, s | Picture | Merge | Writes, 99% in ms |
| --- | --- | --- | --- | --- |
| All judge at once; 4 cores | 7.7, 8.5, 7.8 | 8.3, 9.1, 8.4 | 8.3, 9.1, 8.4 | 70, 68, 69 |
| The first goes first; 4 cores | 6.2, 6.3, 6.3 | 7.0, 7.6, 7.8 | 8.4, 8.5, 8.4 | 118, 126, 166 |
| The same; 6 cores | 7.0, 6.0, 6.2 | 8.0, 7.2, 7.6 | 9.6, 7.9, 7.9 | 336, 174, 166 |

| On `open`, quiet, one run each | Imported, s | Picture | Merge |
| --- | --- | --- | --- |
| All judge at once; 4 cores | 5.6 | 5.6 | 5.6 |
| The first goes first; 4 cores | 4.3 | 4.4 | 5.6 |
| The same; 6 cores | 3.5 | 3.7 | 4.5 |

A status then no longer shows that the store which was asked has judged, so the patch's drill ends a merge with `/v1/node/replicas` at every store.
In those runs that call judged the waiting partitions itself, on six more threads, which we take to be why the slowest writes doubled. In the patch it waits for the background work.
The patch ran once, at a quiet tenth on five busy cores: imported in 9.5 s, the picture in 11.5 and the merge in 11.9. Why that status took 2 s was not found.

Earlier builds merged that tenth in 8.9, 9.9 and 10.1 s on those cores, and ClickHouse in 5.1, 4.5 and 5.0. They did not run in turns.

## A second attempt at timing

The patch still applied to `af95364c`, and built. A trial on 32 idle threads was to run three builds in turn with ClickHouse: with neither change, with the idle cores alone, and with both.
Its machine failed before the first round gave a figure. **So the mend is still untimed, and neither change ships.** The gain from idle cores rests on one run with a fixed switch, and what it costs a lone write is not known.

The patched build ran once at a quiet tenth on four busy cores, with `--profile`. There each store has one core, and none to borrow. It imported in 11.4 s, had the picture in 12.8 and merged in 13.6.
An unpatched `303497d8` had taken 11.4, 11.7 and 11.7 s, but straight after its storm and with no profile, so the two cannot be compared.

| Of the 37 core-seconds in that profile; the rows overlap | |
| --- | --- |
| Judging | 12.2 |
| The pass, without opening its blocks | 11.9 |
| System calls | 3.1 |
| Closing runs, of which half is spelling their tellers | 2.4 |
| Opening blocks, of which over half is finding their tellers | 2.3 |

The last two are paid for each run and each block, so they should weigh most in a small storm. Nothing new was tried against them.

## Idle cores alone

[That half of the patch](experiments/idle-cores.patch), without its test, was at last timed on `90576898`, at a tenth of the storm on 32 idle cores. [The trial of a profile](profile-guided-builds.md#on-idle-cores-it-gains-nothing) has every run.

A quiet merge was 0.1 s shorter in each of three rounds, or 5%, where the fixed switch had suggested 20% at four times the size. It took 3 to 8% more processor time.
The median lone write went from 3.6 to 4.5 ms, and the slowest from 14 to 28 ms to 22 to 41. Under traffic, where nothing should be borrowed, the runs overlap.
The gain is no larger than the spread of the plain runs, and writes pay for it, so it stays a patch. How much of the time the cores were borrowed was not recorded.
