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
So a store has one vote for each replica that it holds. If every partition has its majority, so has the sum. A fixed partition's replicas would have let two stores of a hundred stop all.

The replica that answers a read holds the lease. The store that checks the token takes that replica's documents, as it did before.

It trusts monotonic clocks for a second or two: a machine whose counter stood still while it was suspended can use the rest of its lease when it wakes.
Stale reads need no lease. None of the costs was measured.
