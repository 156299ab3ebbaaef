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
