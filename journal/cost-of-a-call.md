# What a call costs during a merge

## The account

At `--scale 0.35` on 32 cores, the quiet merge took 124 core-seconds. Under 5,000 writes and 1,000 reads a second a side it took 227, with 94,000 writes and 19,000 reads. That is 900 µs a call.
The stores' profiles divide the difference about like this.

| | Core-seconds |
| --- | --- |
| Judging and presenting the facts that are read | 14 |
| The last status, which judges and counts what the traffic changed | 13 |
| The public API's handlers: reads with their JSON; writes | 7; 5 |
| Not in any profile, as the runtime's monitor thread is not | 9 |
| New reports across the link, at both ends (estimated) | 9 |
| `net/http` and its sockets | 8 |
| Appending and syncing on three replicas | 7 |
| The scheduler | 7 |
| Calls between stores: the time, handing on, sums and appends | 6 |
| The collector | 6 |
| Read barriers | 3 |

The load generator took two cores besides. With no merge, on a small storm and idle cores, the same traffic costs 275 µs a call. So most of the 900 is busy facts, and cores that are shared with the merge.

**The floor.** One request and its answer cost about 50 µs in `net/http` and the kernel. A batched write costs 20 µs. A read of a hundred inputs needs some 100 µs to present and spell.
That makes about 85 µs for the mean call, a third of what it costs on idle cores. No single part of the rest is over a tenth.

## What was tried

Steady traffic on one side, on five cores, with the stores made to behave as in a merge. One profile each, unless more are given.

| Change | Gain | |
| --- | --- | --- |
| Plain inputs are spelt without reflection, the answer states its length, and the ready partitions are listed under one lock | A read's handler: 250 to 155 µs, while the machine as a whole got a fifth quicker | Kept |
| The client parses an answer once, and grows its stack once | The generator: 3.7 to 3.2 core-seconds | Kept |
| A barrier counts receipts that are at hand without a goroutine each | About 1% | Kept |
| A beat of 32 ms, and barriers every 16 ([patch](experiments/slower-beat.patch)) | 8.3, 8.3 to 7.4, 7.6 core-seconds. The writes' 99th percentile went from 27 and 25 ms to 868 and 44. The machine was shared, and the 868 was not explained. | Dropped |
| A timer slack of 400 µs, so that the runtime's monitor wakes less | That thread: 0.69 to 0.29 of 12 core-seconds. The sum did not fall. | Dropped |
| A status marks its threads as bulk work ([patch](experiments/status-as-bulk-work.patch)) | None on 32 cores: see below. On five, nearly all slow writes had come during the last status. | Dropped |

The sums call cannot ride on the round of time, though both keep one beat. A row may reach another store just after the writer's round has begun.

## Where it stands

At 0.35 on `fibre` and 32 quiet cores, one run each, with every check passing. The later builds also have other work on the pass and on judging, which took the quiet merge to 108 core-seconds.

| | Merge, s | Core-seconds | Writes, 99% in ms | Reads |
| --- | --- | --- | --- | --- |
| Before, with profiles being taken | 9.3 | 227 | 89 | 64 |
| Now | 7.2 | 168 | 62 | 42 |
| With a store killed | 7.0 | 147 | 66 | 55 |
| With a store paused | 7.6 | 160 | 156 | 63 |
| The same three, with the status as bulk work | 7.6, 7.2, 7.6 | 175, 149, 170 | 67, 80, 108 | 50, 68, 66 |

A call now costs about 690 µs, which is still eight times the floor. What is left untried is an HTTP server of our own for single writes, which could save up to a tenth.

## A second look, with the kernel's time

`perf` followed a merge at `--scale 0.05` under 1,500 writes and 300 reads a second a side, on four busy cores. Traffic was about three quarters of the stores' time there. The shares are of all that time.

| | Share |
| --- | --- |
| Reads: judging and presenting; the barrier; JSON and its socket; the import points of all partitions; the rest | 7.5; 2.8; 2.3; 1.1; 3% |
| Writes: the handler; `net/http`, reads included; appending on three replicas | 3.4; 3.5; 6% |
| The runtime's monitor thread | 4% |
| Growing stacks | 2.9% |

Only the last was changed. The goroutines of brief calls are now kept with their stacks, and a trunk's serving end no longer uses the server of `net/rpc`, which started one for each call.
That share fell to 1.1%, in one profile each. **The cost of a call is otherwise as it was.** An HTTP server of our own was again not built, since it could save no more than the 3.5%.
