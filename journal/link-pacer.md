# Filling a dish without overflowing its queue

## The problem

On real `satellite` links the history got 74% of the rate, and a new report took 3.6 s at the 99th percentile. The targets are 85% and 3 s. That link's queue holds about 50 ms,
and [the first pacer](link-transport.md#a-queue-of-50-ms) aimed at 70, so it never saw a queue at all.

## The rig

[experiments/transport](experiments/transport) joins two of the product's gateways with real packets, in both directions at once. Eight streams fetch 1.6 MB each, in turn, beside a trickle of
8 kB/s, which takes another 1.3% of `satellite` and 6.4% of `thin`. *Share* is the backlog's payload after the first 5 s, and *dropped* is what found the queue full, both in percent of the rate.
Runs last 40 to 120 s, up to 30 at once on one machine of 8 cores. Cells give the range over two to eight runs.

    cd journal/experiments && sudo go run ./transport -for 60s -links satellite -gap 250ms -live 8000 -contenders gateway:8:1,gateway:8:1

Given a command after `--`, the rig runs that beside such links instead, which puts a whole drill on real packets. With six stores on the same 8 cores that measured mostly the processors, and is not reported.

## The roofline

Headers take 3.5%, acknowledgements of the other direction 2.7%, lost packets 0.5%, and TLS and soundings about 1.3%. That leaves 92%, and 90.7% for the backlog beside the trickle.

## Step by step, on `satellite` with a queue of 50 ms

| | Share | Dropped | Trickle, 99% |
| --- | --- | --- | --- |
| The first pacer, with four streams at once | 79–80% | not counted | 3.5–5.2 s |
| Bare BBR: one stream; three; eight | 77–82%; 82–84%; 86% | not counted; 23%; 23% | 1.8–3.7 s; 2.9–3.8 s; 6.5 s |
| Turns of a few packets, for any answer that is ready, held by hand to 520 kB/s | 82% | 2% | 1.2 s |
| The same at 540 kB/s | 85–87% | 7–10% | 1.7–3.1 s |
| The same at 555 kB/s | 81–84% | 17–23% | 3.0–4.2 s |
| **With writes that keep to the socket's limit,** at 555 kB/s | 89% | 0.1% | 0.9 s |
| The same at 565 kB/s | 89% | 0.2% | 0.9–1.2 s |
| The same at 600 kB/s | 77–79% | 13–16% | 3.6–4.4 s |
| **With the rate found by the pacer,** as it is now | 89–90%; 82% once in eight | 0.3–3.2% | 1.2–3.0 s |

**One stream cannot fill the link.** BBR stops for about two round trips in every ten seconds to measure the path, which on a dish is a tenth of the time. That ruled out the first idea,
which was to multiplex every call over one connection and delete the pacer. It also explains the first pacer's share: its four streams kept their places while they were stalled.

**`TCP_NOTSENT_LOWAT` did not do what was assumed.** The kernel looks at it only when it starts a new buffer, and a buffer takes up to 64 KiB. So each stalled stream banked twice the link's queue,
and then sent it at once. An earlier entry records that a smaller limit "changed nothing", and three more rounds here found the same, before a trace showed the pacer giving 1,600 kB/s to a link of 580
with no queue in sight. `MSG_EOR` closes each buffer, and was the largest single gain. The drill's relay needed the same care, since it sends in a gateway's place.

net/http also wrote each piece as three TLS records, each ending in a part-filled packet, and TLS began each connection with small records. Both were mended along with the turns, and not measured apart.

## Finding the rate

There is a cliff 3% above the best rate: what is dropped is sent again, on top of what the pacer deals. So the rate has to be right within a few percent, through a delay of a second.

| Rule | Share | What went wrong |
| --- | --- | --- |
| Follow the bytes received, as the first pacer did | not run again | They stop at each lost packet, and then come in a rush |
| Follow the bytes given between two soundings, and aim at half of the deepest queue seen | 69–79% | Before `MSG_EOR`. A sounding that was sent again looked like a queue of 700 ms, and the aim followed it |
| Step back at a queue, and then grow ever faster | 69–84% | It hit the cliff every ten seconds |
| Grow with the square of the distance from the last ceiling | 55–87% | One false ceiling held it low for 20 s, and it then overshot twofold |
| Grow with the distance, and never cut below what has crossed with no queue | 77–89% | A false queue in the first seconds still set a low ceiling |
| Ignore a sounding that later bytes have overtaken, and slow down while echoes are overdue | 85–88% | On a busy machine it sank to 40–70%: each late wakeup cost rate, and looked like a queue |
| Make up for late wakeups, and let one sighting lower the ceiling little | 87–90% | 5–10% dropped: an overflowing queue swings, that passed for jitter, and the aim rose past the queue's depth |
| Take the median for jitter | 87–91% | With 200 ms of real jitter a modelled link got 15 to 58% on a third of the seeds. The test had used one seed |
| Ask for more late soundings in a row as jitter grows | 89–91% | `thin` fell to 46–63%, since overflow made jitter and jitter hid overflow |
| Count only falls as jitter, halve it at each lost sounding, and hold the rate to what is received | 85–89% | With 45 ms of jitter, three modelled runs in twelve stayed at 37 to 79%: a false queue every few seconds kept restarting the creep |
| **Ask for one more late sounding for each 4 ms of jitter** | 89–90% | |

The same mistake came twice, once each way, and either lasts. Over 96 modelled runs with jitter of 10 to 200 ms the share is now at least 92%, and the queue at most 350 ms.
That is the second minute. Jitter could still [spoil the first](bugs/jitter-taken-for-a-full-link.md), so a cut that the next soundings belie is now taken back.

## Other links

| | The first pacer | Now |
| --- | --- | --- |
| `satellite`, a queue of 600 ms | not run with this trickle | 89%; 1.2–2.4 s |
| `thin`, a queue of 200 ms | not run | 84–85%; 2.2–3.6 s |
| `thin`, a queue of 50 ms | 75–77%; 4.1 s to never | 70–84%; 2.0–4.1 s. Runs of 60 s gave 54–76%, since the start weighs more |
| `storm`, which is not paced | 90%; 1.0 s | 88–91%; 1.9–4.2 s |

Cells are share, then the trickle's 99th percentile. The first pacer's runs had six streams.

The first five seconds carry 24 to 47% of the rate, counted from the request, against 35%. Of those five, 0.9 s is the request and the first bytes' flight, and TCP's own start takes two more round trips.

A link that is up for 5 s in 15 keeps 37% of its rate, against 24%. Three gateways on one dish of 64 kbit/s keep 36%, against 43%, and that loss was not looked into. The pacer starts at 160 kB/s there, which does not flood it.

## A slow link was taken for a broken one

`TestProgressOnlyRisesOnASlowFlappingLink` failed about once in 70 runs. A trial for full packets counted any eight echoes as having overtaken its padding. But the pacer's own soundings were already in the
queue, ahead of that padding, and their echoes came a second apart. A trial now waits for the echo of its own sounding.

That left one failure in 80, of another kind. Bytes for a call that had been broken off were still in the queue, with the heartbeats behind them, and a closed connection counts nothing as proof of life.
After a connection closes, a link now gets as much longer as 64 KiB would take it. It has [failed once since](checking-the-checks.md#before-release-020), for a cause that is not known.

`TestBacklogFillsALinkOfLongRoundTrips` had passed by a point, and the new pacer at first failed it. Equal shares made six like jobs end together, so job sizes are now spread. Its gateways also had a pool of three connections, so each
first fetch waited for a handshake that the product would not. With the product's pool it gets 84%. Over 3 s of its 48 still go on a summary of 100 kB, which is round trips and no bytes.

## On real machines

The full storm under 500 writes a second a side, seed 2410, one run each, on builds between the pacer's first version and this one. Other work went in between, so these gains are not the pacer's alone.

| Links | Before | Now |
| --- | --- | --- |
| 3 x `satellite`: merge; share; new reports, 99%; history's bytes an observation | 253 s; 74%; 3.6 s; 4.83 | 211 s; 91%; 1.6 s; 4.78 |
| 3 x `storm`, a gateway killed: merge; history's bytes | 117 s; 5.69 | 96 s; 5.06 |
| 1 x `thin`: what the link carried each way, and the summary's part | 107, 70 kB/s | 108, 90 kB/s |

On `storm` the target of 90 s is missed. About 4 s went while history waited for the table, 3 s because the last two links ran at 84%, and 3 s in the tail. History no longer waits for a table on links so fast, which has not been timed.

## Left undone

- A near link is not paced until its queue has stayed over 400 ms. `storm` therefore overflows, and new reports take up to 4 s on the rig, and 2.3 s on real machines, though its share is at the roofline.
- The soundings share one TCP connection, so each lost one blinds the pacer for a second or two. At 2% loss that is most of the spread on `thin`. Times carried on every stream would mend it.
- A link that returns starts from nothing, though the last one's rate is known.
