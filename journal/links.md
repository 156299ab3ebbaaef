# The link between gateways

## The problem

The link that comes back first is slow, far and lossy: 5 Mbit/s at 600 ms, or 50 kbit/s that drops every 30 seconds. Other
federated systems have failed on it in three ways: backoff that outlives the outage, heartbeats stuck behind the backlog so
that the link redials for ever, and round trips that limit speed. Often only one of the two parties can open a port.

## What was chosen

**Gateways as stateless proxies.** Stores pull from a partner's stores with the exchange that they use at home, and gateways only
prove and forward. There is no cursor in a gateway to lose, and no second copy of the exchange.

**One TCP stream for each call, HTTP/1.1 on it.** Multiplexing calls over one connection (HTTP/2) puts a new report behind the
backlog in one send queue, and makes one lost packet stall every call. With a stream each, the kernel shares the link. HTTP/2 was not
built. QUIC was measured later, under real packet loss, and lost; [that contest](link-transport.md) also showed that the kernel's equal
shares are not enough for new reports.

The price is a handshake for each stream, about 2.3 kB. A pool of 28 opens together with the link:

| Measure (simulated time) | Result |
| --- | --- |
| From the first dial that gets through to 24 answers, 12 each way | 5.6 round trips, 67 kB |
| Share of 50 kbit/s, dropped every 30 s, that carries data | 72% |
| Idle | 147 bit/s above TCP |

Resuming TLS sessions would shrink those handshakes, and is the next thing to try if such links prove common. Go's default
post-quantum key exchange would add about 2.3 kB to each, so links use X25519 alone. Inside a network the default stays.

**Overlapping dials.** A dial timeout short enough to notice a returning link within two seconds is too short for a handshake
on a slow one. So there is no short timeout: a new dial starts every second beside those that hang, and the first to finish wins.

**Bytes, not heartbeats, prove life.** They are counted below TLS, on every connection of the link. In
`TestBacklogDoesNotLookLikeDeath` heartbeats wait more than two minutes behind a backlog and the link stays up. One case remains:
the end that only *sends* the backlog receives nothing but heartbeats, and the other end's TCP stops sending those when its
acknowledgements are stuck in the same queue. For that case a distant kernel's acknowledgements count too. Links stayed up through all
the contest's lossy runs, but those had backlogs in both directions, so this rule itself has not been put to the test there.

**One long poll between each store and each gateway.** It tells the store of a link change at once, and its rhythm tells each
end that the other is alive, so calls across a link need no timeouts of their own. No fixed timeout would suit both fibre and 50 kbit/s.

**A gateway asks a store before it links.** It holds documents only in memory and starts from those in its folder, which know
of no later pause. Without this, restarting a gateway would open a paused link for a moment.

## On real machines

The full storm under 5,000 writes and 1,000 reads a second a side, with real loss at an MTU of 1,500. [The figures](figures-of-0.1.0.md#real-links)
have the command. The first three had a 6-core machine for each store. The others had four such machines for six stores and
the swarms, since no more could be had, and share one storm. Processors differ between machines by up to a factor of two.

| Links | Commit | Imported, merged | Urgent things | New reports: median, 99%, slowest | Writes, 99% | Check |
| --- | --- | --- | --- | --- | --- | --- |
| `storm`, a gateway killed | `0028974` and edits | 112 s | 10 s | 1.0, 63 s | 231 ms | held |
| `satellite` | `0028974` and edits | 301 s | 41 s | 15, 281 s | 252 ms | held |
| `satellite` | `ca8ef5c` | 320 s | 32 s | 9.7, 104 s | 487 ms | not run |
| `satellite`, three links in one pipe of 15 Mbit/s | `abf0227` | 297, 313 s | 44 s | 1.5, 4.7, 6.7 s | 1,147 ms | held |
| `storm`, a gateway killed at 45 s | `52799d2` | 112, 124 s | 12 s | 1.0, 2.9, 3.8 s | 1,491 ms | held |
| `satellite` | `52799d2` | 353, 369 s | 60 s | 1.3, 10.0, 17.2 s | 909 ms | held |

One more run, at `4a6f401`, put both networks and a fifth of the storm on one 6-core machine, with the same traffic. Its load
average was 55. It imported everything in 304 s, had given no full status four minutes later, and was stopped there, unchecked.

The pacer and bundles ended the starvation of new reports. The last run shows their cost. One gateway's sockets were sampled every
two seconds: round trips seldom passed 670 ms, yet 8% of the bytes were sent again. So this link's queue holds about 50 ms, a third of the shallowest
that [had been tried](link-transport.md), and less than the 70 ms that the pacer aimed for. Two streams cannot fill such a link: it was about 70% used.
Four now send at once, which [the rig](link-transport.md#a-queue-of-50-ms) puts at 80%. That has not been run on real machines.

## Smaller cases, run by run

[The figures](figures-of-0.1.0.md#smaller-cases) have the commands. These had four cores of a busy machine and simulated links, and all passed their check.
In the second round the packet rig ran on the same cores at a higher priority, and `loud` missed its goal of 1.25 times the wire's time.

| | `45e5b42`, seed 7101 | `52799d2`, seed 7103 | `e7e8522`, seed 7104 |
| --- | --- | --- | --- |
| `uuid`: bytes an observation, times the wire's time | 8.41, 1.09 | 8.38, 1.08 | 8.42, 1.09 |
| `floats` | 10.22, 1.06 | 10.21, 1.14 | 10.23, 1.07 |
| `notes` | 45.09, 1.02 | 46.06, 1.03 | 45.08, 1.02 |
| `lopsided` | 7.44, 1.07 | 7.63, 1.22 | 7.46, 1.09 |
| `loud` | 7.96, 1.08 | 8.09, 1.56 | 7.94, 1.08 |
| A month of history, then a 12-minute cut | 0.66 MB | 0.63 MB | 0.65 MB |
| An idle link | 4.19 kbit/s | 4.14 kbit/s | 4.21 kbit/s |
| One satellite link | 94.7 MB, 81 s | 98.8 MB, 85 s | 95.0 MB, 81 s |
| The same, dropped every 20 s | 98.2 MB, 106 s | 98.5 MB, 106 s | 97.3 MB, 100 s |

The month of history also took 0.66 MB at `abf0227`, with seed 7102.
