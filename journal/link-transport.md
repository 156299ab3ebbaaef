# TCP streams or QUIC, and who goes first

## The problem

A link carries a backlog in both directions and, beside it, new reports that should cross within 5 s. Gateways were built on several
TCP streams by reasoning alone, and `internal/linksim` loses no packets, so it could not test that choice.

## The rig

[experiments/transport](experiments/transport) joins two network namespaces through TUN devices, at MTU 1500, with a drop-tail queue,
a rate, a delay and random loss. In each direction six streams fetch 1.6 MB blocks one after another, and one carries a trickle,
sent on schedule whatever happens. A run lasts 150 s (120 s for the first `storm` rows), not a whole merge. *Share* is payload over
capacity; headers and acknowledgements take some of the rest. A message is *never* delivered if it is missing 20 s after the end.
Cells give the range over the runs, of which up to 32 shared two cores of an AMD EPYC, on Linux 7.3. A first round, on cores busy with other work,
is left out: on `storm` it ranked the transports alike, with lower shares and longer delays.

    cd journal/experiments && sudo go run ./transport -links satellite -queue 600ms -contenders bbr:6:1,cubic:6:1,quic:6:1,quics:6:1

## The contest

The trickle is 3,125 bytes every 50 ms, a tenth of the satellite link. The queue holds one round trip. Four runs on `satellite`
(5 Mbit/s, 600 ms, 0.5% loss) and two on `storm` (15 Mbit/s, 90 ms, 1%).

| Transport | `storm` share | Trickle p99 | `satellite` share | Trickle p99 |
| --- | --- | --- | --- | --- |
| **TCP streams, BBR** | 91% | 0.9–1.0 s | 84–85% | 4.5–6.7 s |
| TCP streams, Cubic | 57–58% | 0.2 s | 80–82% | 12–29 s |
| QUIC, one connection, the trickle at top priority | 13–14% | 0.2 s | 9–12% | never |
| QUIC, a connection for each stream | 73–74% | 0.2 s | 55–59% | never |

**TCP with BBR stays.** This is a contest of congestion control more than of protocols. quic-go 0.66 has only Reno, which takes every lost
packet for congestion, and one connection has one window: on `satellite` that is less than the trickle alone, so priorities cannot help.
A QUIC with BBR was not tried.

The winner's costs: it fills the queue, so on `storm` new reports take four times as long as with the others; and a gateway that cannot
have BBR (not Linux, or not allowed it) gets Cubic's row.

## New reports starved all the same

On real machines, at 5,000 writes a second over `satellite`, new reports crossed with a median of 9.7 s and a p99 of 104 s. That traffic
is about 70 kB/s a link, in bursts a second apart. The steady trickle above had hidden the danger, and so had the simulation, whose
streams share a link perfectly. One stream of seven gets about 75 kB/s at best. A little more traffic, more streams or a deeper queue, and it falls
behind for as long as the backlog lasts.

These runs use the product's gateways, with bursts (`-gap 1s -live 70000 -contenders blind:6:1,gateway:6:1`). Each cell is share, then p99.
There were three runs, but one with twelve streams.

| `satellite` | Equal shares | **Backlog waits while a live socket is full** | And while an acknowledgement is 1.2 s overdue |
| --- | --- | --- | --- |
| 70 kB/s | 84%, 5.4–9.0 s | 75–83%, 4.9–6.6 s | 74%, 4.0–4.3 s |
| 70 kB/s, twelve backlog streams | 85%, never | 79%, 8.4 s | 74%, 5.0 s |
| 110 kB/s | 84%, 11 s to never | 78–81%, 5.8–8.4 s | 76–78%, 4.6–5.2 s |
| 110 kB/s, a queue of 150 ms | 83%, never | 76–79%, 4.5–5.6 s | 70–76%, 3.9–4.2 s |
| 70 kB/s, a queue of 4.8 s | 71–73%, 47 s to never | 52–71%, 4.1–35 s | 57–77%, 4.0–12 s |
| The same, twelve streams | 69%, never | 49%, never | 50%, never |

The middle column is what gateways do (`internal/gateway/precedence.go`). It ends the starvation, except behind a very deep queue, for about
five points of share. It does not reach 5 s. Watching acknowledgements comes close, but leaves the backlog 14% slower than equal shares do,
which would bring a 320 s merge to the edge of its 380 s, and it works only on Linux. The rig keeps that rule as `age1.5` and `age2.5`.

| Also tried, on bare BBR streams with the steady trickle | Share | p99 |
| --- | --- | --- |
| Three backlog streams | 80–83% | 3.9–6.7 s |
| The trickle dealt over three streams | 83–85% | 3.9–4.5 s |
| The backlog waits while any live message is unsent | 76–81% | 4.4–5.0 s, but up to 19 s with bursts |

Dealing the trickle over several streams costs no share, and is the next thing to try. It needs several watches on each store.

## Keeping the queue short

Giving way to a full socket was not enough, for three reasons.

- **The queue.** BBR streams together keep a round trip or more of packets queued in each direction. A stream that sends in bursts
  sizes its window by the bare round trip, and so falls behind once the real one is twice that.
- **The drill's relay.** Across machines, the dialling gateway writes to a relay on its own machine, whose buffers held megabytes. That
  gateway saw neither a full socket nor an acknowledgement, so both rules above were blind in one direction. The proxies
  that are common on satellite links do the same. This was read in the code. The relay now keeps its buffers small.
- **The first seconds.** A watch begins three to five seconds after a satellite link returns. Reports made meanwhile were the tail of a large
  span, and waited for it. They are about 1% of a 300 s merge, which is the 99th percentile by itself. A watch now encloses the last six seconds.

So gateways measure the queue themselves, with soundings on the control connection, and pace the backlog (`internal/gateway/pacer.go`).
The trickle below is 27 kB/s in bursts 750 ms apart, which is a third of 5,000 reports a second in bundles. Cells are share, then p99, over
three runs of 150 s, on twelve cores with a load average of 70 to 150.

| Pacing | Backlog streams | Queue of 2.4 s | 0.6 s | 0.15 s |
| --- | --- | --- | --- | --- |
| None | 6 | 70–76%, 2.9–5.9 s | | |
| Aim at 250 ms | 6 | 84–86%, 3.1–4.3 s | | |
| Aim at 100 ms, probing upward by a tenth a second | 6 | 84–86%, 2.2–2.9 s | 81–83%, 4.6–9.1 s | 76–84%, 4.7–7.4 s |
| The same, on the least of three soundings | 6 | 84–85%, 2.5–3.5 s | 81–84%, 4.0–8.6 s | 57–83%, 5.3–22 s |
| Probing gently at first | 6 | | 84%, 3.1–3.7 s | |
| | 3 | 81–82%, 1.8–2.4 s | 81–82%, 2.0 s | |
| **This one** | **4** | **84–85%, 2.1–2.7 s** | **84–85%, 2.1–2.5 s** | **81–83%, 3.0–3.4 s** |
| On the lesser of two soundings | 4 | 84–85%, 2.2–2.6 s | 82–84%, 2.4–7.3 s | |
| Aim at 50 ms, averaging over 6 s | 3 | 72–77%, 1.7–1.9 s | 68–71%, 1.9–2.7 s | |

The queue swings far above its aim. The likely reason is that a stalled stream banks what it was given and then sends it at once, which would be why fewer
streams help. A smaller `TCP_NOTSENT_LOWAT` changed nothing. Taking the least of several soundings would ignore jitter, but reacts later; without it,
200 ms of jitter costs 13% of a modelled link (`TestPacerFillsALinkButNotItsQueue`). Dealing the trickle over three streams gave 1.8 s, and was not needed.

## A queue of 50 ms

[Real machines](links.md#on-real-machines) had a shallower queue than any above, and gateways by then let only two fetches send at once. The rig
reproduces the low share, but seldom a 99th percentile of 10 s. The runs below last 100 to 150 s, with up to 54 at once on four cores of a busy machine.

    cd journal/experiments && sudo go run ./transport -links satellite -queue 50ms -gap 500ms -live 27000 -contenders gateway:6:1

| Change | Runs | Share | Trickle: median | p99 |
| --- | --- | --- | --- | --- |
| One fetch at once | 3 | 47–58% | 0.4 s | 2.7–3.5 s |
| Two, as it was | 28 | 49–74% | 0.4–0.8 s | 2.1–7.6 s |
| Three | 4 | 74–79% | 0.6–1.0 s | 2.7–9.9 s |
| **Four** | 15 | **77–83%** | 1.0–1.2 s | 2.6–5.5 s |
| Four, in pieces of 8 KiB | 15 | 76–83% | 1.0–1.5 s | 2.8–10.7 s |
| That, aiming at 25 ms | 3 | 67–82% | 1.1–1.3 s | 4.4–10.9 s |
| That, held by hand to 540 kB/s | 7 | 80–82% | 0.4–0.6 s | 2.0–2.9 s |
| That, with a ceiling that it learns | 14 | 78–83% | 0.5–1.1 s | 2.0–4.9 s |
| The ceiling, lifted after 10 s with no probe above it | 12 | 79–84% | 0.8–1.2 s | 2.4–5.6 s |
| The ceiling, lifted after 20 or 30 s | 20 | 69–83% | 0.5–1.1 s | 2.2–13.9 s |
| The ceiling, probing on through what looks like jitter | 32 | 78–84% | 0.6–1.3 s | 2.3–6.0 s |

Each "that" is four fetches in small pieces. Some thirty other mixes of these settings, of three or four runs each, are left out; none did clearly better than the fixed rate. With a queue of 600 ms, four fetches gave 84–86% and 1.9–2.3 s, and two gave 80–82% and 1.6–1.7 s.

Four was chosen, for its share: urgent things wait for that, and missed their goal by a third. It doubles the median delay of a new report, and does not cure the tail.
The fixed rate shows what would: never overflowing. The pacer follows the bytes that arrive, which come in a burst after each stall, so it keeps asking for more than the link has.
The ceiling was 95% of the best rate that had lasted five seconds, plus the pacer's boost. But jitter of 80 ms keeps the boost at zero, and held a modelled
link to 45% for good. Every way out of that also let the shallow queue overflow again, so none was kept. What seemed to be missing was a measure of loss from gateway to gateway. It was not: [the second pacer](link-pacer.md) found the cause in the sockets.

`TestBacklogFillsALinkOfLongRoundTrips` gets 70–76% on the simulation's odd seeds, and 72–73% with pacing taken out. Those builds shrink a fetch to 48 records, so round trips
are the limit there. The test is written for the product's own sizes, where it gets 87%.

## Bundles

Every log's new records are a block with its own seal, and a block of under 64 records is plain rows. In 42,939 reports from a drill at 5,000 a second, a block
held ten. A short cut after a long history has the same shape, and its fetches were not compressed at all.

| | Blocks apart | **One columnar body for many blocks** |
| --- | --- | --- |
| Bytes for a new report, of which 7.4 are spans and seals | 25.6 | 16.0 |
| A 12-minute cut after a month: 26,545 observations, no other traffic | 2.30 MB | 0.80 MB |

Of the 0.80 MB, blocks are 0.46, summaries and requests 0.10, offers and new reports 0.03, and most of the rest is 87 TLS handshakes. Seals cover records and not their packing, so the
receiver splits a bundle and checks each block as before. One seal for a whole bulletin was thought to stop a block from being relayed or shown as evidence alone, and was [built later](joint-seals.md).
