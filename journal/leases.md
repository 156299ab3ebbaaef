# A store knows the latest revocations, or stands aside

Documents are published on a majority of all the stores. A read met only a majority of its partition's replicas, and a write took no documents at all.

| Option | Outcome |
| --- | --- |
| Meet a majority of all the stores for each call | Not built. Exact, and hundreds of calls for each write in a large network |
| Publish on a majority of every partition's replicas | Not built. It mends reads, but a write is appended before its receipts could say that the token is revoked |
| Refuse once no majority has been met for some seconds | Not built. For those seconds a confirmed revocation does not hold |
| **The same, and the publisher waits that long for any store that it could not tell** | Chosen |

A lease runs from the moment that a comparison was sent, so a slow answer shortens it. A round that began after a call arrived is good for that call
however long it takes, so slow networks are not shut out. Among a few stores, repair renews the lease and it costs no calls. Among many, a store asks all the others
at half its lease, and only while it has callers.

My first version counted stores. With four in three zones, the loss of the zone of two then stopped every read, as it already stopped revocations and backups.
The second gave a store one vote for each replica that it holds. With five in zones of one, two and two, the loss of the lone store and one other then left 384 votes of 768, and stopped everything.
A fixed partition's replicas would have let two stores of a hundred stop all.

Now a quorum is stores that hold a majority of every partition, or most of the stores if they hold a majority of any. Two of the first kind, or one of each, share a replica of some partition; two of the second share a store.
So neither the loss of a zone nor that of a minority of the stores stops a partition that keeps its majority.

**What cannot be had.** With three stores of five down, the other two still hold majorities of some partitions, and before leases they served those. But they cannot tell dead stores from ones that are cut off,
and those three can confirm a revocation. Either the two stand aside, or a revocation needs a majority of every partition, so that two dead stores prevent it; or a revoked token goes on reporting. The two stand aside.
Their writes wait in the devices' outboxes, and their hazards need `stale=true`.

The replica that answers a read holds the lease. The store that checks the token takes that replica's documents, as it did before.

It trusts monotonic clocks for a second or two: a machine whose counter stood still while it was suspended can use the rest of its lease when it wakes.
Stale reads need no lease. None of the costs was measured.

## Relays

Asking every store filled ten cores at 256 stores, and an idle store among 48 served 50 calls a second.

| Option | Outcome |
| --- | --- |
| A fixed committee of five that is also the quorum for publishing | Not built. Three deaths would stop the network |
| A relay passes on the age of its own lease | Not built. The age is by the relay's clock, so one machine that wakes from a suspension would extend every store's lease, and not only its own |
| The stores' requests serve as the relay's poll | Not built. It would halve the calls, and take a second exchange to prove when each request was made |
| **A relay answers once it has polled since the request came** | Chosen. No time crosses the network |

The first live relay polls every third of a lease, and its answers go out together. Each store asks again just before the next poll. That costs about 2.4 calls a second for each store at 96, and 3 at 48.
The relay's own share grew with the network, so this is now only the way for a store that [the waves](#waves) fail. Kill all three and every store polls as it used to.

**The first version was no better than before:** 22 to 30 calls a second for digests at 48 stores. A store that has just missed a poll uses two thirds of its lease. At half it asked all three relays
to hurry. Their early polls answered the others early, who then missed the next. The test of cost had started every store at the same instant, so it saw nothing. A store whose last renewal
worked now hurries only at seven eighths, and the digests fell to 1.5 a second.

**Falling back is a stampede.** When 256 stores start together, the relays have no quorum at first, and every store with a caller polled. So a store now takes a relay's word that there is none, for up to 8 s.
Working out the quorum on each call without a lease had also taken 9% of the processor.

`cluster/lease` is tested against a publisher that tells a bare quorum and waits exactly one lease. The simulation's first check failed on two stores that a rival map had drained.
Nobody tells those, and they know that they are out and take no token, so the check now excuses them.

## Waves

An idle relay among 256 stores made and served 190 calls a second each way, which broke the rule that nothing idle grows with the network.

| Option | Outcome |
| --- | --- |
| Idle stores let their leases lapse | Not built. A partner's watch needs one for every point, so no linked store is idle |
| Requests go up a tree, and the poll comes down it | Not built. It takes two calls on each edge, and every level holds a request for a round |
| **One call down a tree, which polls, collects requests, and answers those of two waves ago** | Chosen |

A store's request is a *ticket*, which names a moment by its own clock. The store above hands it back once it is itself current as of the ticket's arrival. That compares two times on one clock, so no store's clock can extend another's lease.
The tree has no state: each call names the stores below the callee, so stores with different maps need not agree on it.

| | One relay | Waves | Method |
| --- | --- | --- | --- |
| The busiest store's calls in a lease, among 12 | 66 | 36 | By arithmetic, and `TestTheBusiestIdleStoreMakesNoMoreCallsInALargeNetwork` |
| Among 256 | 1,530 | 54 | The same |
| Lease calls that the mean store serves in a second, among 48 | 2.95 | 2.96 | `experiments/many-stores`, on four cores of a busy machine |
| Its idle time, as a share of a core | 1.35 and 1.71% | 1.54 and 1.45% | The same, two spells each |

**The pace follows from a death in the tree.** A lease is at most three waves old. A store whose branch is taken over loses its tickets, and needs two more. Five waves must fit in the seven eighths at which a store hurries the relays, so there are six in a lease.
That works only because a store takes a silent one's place within the same wave. A relay that takes over sends three waves at once for the same reason.

My first form let the leading relay poll directly as well when it was hurried, and the test of hurried relays failed at 409 calls a second against 400. A wave now counts as that relay's poll.
If tickets are handed back unchecked, 20 of the 43 seeded histories show a store with a lease that lacks a confirmed document.

The waves have run among at most 96 real processes a side, on one machine. A relay that is asked directly still calls every store.

## A second look at the waves

The argument for a ticket held at every level of the tree. Reading the code found two gaps, neither of which any run had shown.

| Gap | Fix |
| --- | --- |
| A lease lasts 10 ms longer for each store, by each store's own map. So one that had missed a drain, or alone knew of new stores, could outlast the publisher's wait | A holder goes by the smallest map in use, and a publisher by the largest |
| A store kept a ticket even if it then failed to take the holder's documents. It could so vouch with a quorum of a map that the holder knew to be outdated | It keeps the ticket only once it has them |

A fixed lease of 4 s would also have closed the first, but would more than double a small network's wait for a revocation while a store is down.
Signing each store's echo would keep one stolen key from vouching for a quorum. It was not built: that key can already issue any token, and every store would verify a quorum's signatures in each lease.
