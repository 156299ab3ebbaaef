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

    cd journal/experiments && sudo go run ./transport -links satellite -contenders bbr:6:1,cubic:6:1,quic:6:1,quics:6:1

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
