# Import points through a relay

**Problem.** A relay reported its own import points for a third network beside its offers. One that withheld records and reported a
late point made every answer claim more than was held. The rule was that the origin signs a time and a frontier, and relays pass that on.
An idle link must stay under 10 kbit/s.

## Options

Only the last was built. The first two were ruled out by arithmetic.

| Option | Idle cost | Why not |
| --- | --- | --- |
| Sign each bulletin of a watch | 72 bytes a heartbeat | The signature covers that watch's partitions. The next link groups partitions differently, so it would need every group's frontier. |
| Sign each partition | 256 signatures are 19 kB: 2.5 kbit/s an origin, at one round a minute | Five origins pass the budget, with a point that is a minute old. |
| One inventory for the whole network, asked for apart from the watches | 4,244 bit/s on the busiest link of a chain of five, all traffic included | Chosen |

The asker needs the spans themselves, not just their hash: under load its own frontier is never equal to the signed one. The summary that stores
already exchange makes the difference stateless. With 300 lives it is 144 bytes, and the answer 80 when idle or 1,507 when busy.

One store of each network does the asking and signing, so the cost does not grow with the stores. Nothing is sent unless some network lacks a
direct link. Two linked networks idle at 1,139 bit/s, and ask for no inventory.

## What it costs

- Each hop adds up to 5 s. A point crossed three relays in 11 s in one run and 17 s in another.
- If one partition of the origin has no majority, no inventory is signed, so its relayed points stop for all partitions.
- A directly linked partner's point is still unsigned, so one's own gateway is trusted with it.

## What came free

A carried file needs exactly this statement for its import point, a backup for proof that it is whole, and an export for what the partner holds.
They differ only in scope.

The figures are from simulated time: `go test -v -run 'ThreeRelays|TwoIdle' ./internal/store` and `go test -v ./internal/inventory`.
