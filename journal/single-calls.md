# What single writes and reads cost

During a merge each side takes 5,000 single writes and 1,000 reads a second. That traffic took 8 to 18 of 32 cores, and its
99th percentile was two or three times the target of 50 ms. The aim was under 4 cores. **It was not reached**: the cost
fell by about a quarter, to 3.4 to 3.9 cores for one side. [The figures of 0.1.0](figures-of-0.1.0.md) have the latency on a machine of its own.

All runs here were on a 32-thread virtual machine whose other cores were busy, and whose speed varied by 1.3 times between runs.

## Cost

A tenth of the storm on six cores, with steady traffic on one side only, after a merge and with the stores made to behave
as in one. The figures cover both sides' nodes and the load generator, and the runs alternated.

| | Before | After |
| --- | --- | --- |
| Cores, as the kernel counted them | 4.9, 5.1 | 3.4, 3.9 |
| Calls that one store makes a second | 2,280, 1,510 | 950, 1,040 |
| Writes, median and 99% in ms | 13 and 76; 16 and 76 | 12 and 442; 12 and 27 |
| Reads, likewise | 3 and 41; 5 and 37 | 6 and 47; 6 and 16 |
| Batched writes a second | 501,000, 485,000 | 580,000, 522,000 |

The 442 ms was not explained; another drill was starting on the same disk. An earlier build once gave 721 ms. Five more runs of the last build, with every
stage timed, gave 25, 27, 48, 31 and 25 ms for writes, and 15 to 29 ms for reads.

| Cores, by `perf`, in the second pair | Before | After |
| --- | --- | --- |
| The load generator | 1.2 | 0.9 |
| Calls between stores, both ends, with the time rounds | 1.3 | 0.7 |
| Serving the public API, with its JSON | 0.7 | 0.6 |
| Judging facts for reads, filing claims | 0.4 | 0.4 |
| Writing and syncing the log | 0.3 | 0.2 |
| Sending new reports to the partner, and its storing them | 0.2 | 0.2 |
| The scheduler, `sysmon`, the collector | 0.6 | 0.6 |

A call between stores cost some 250 µs however little it carried, and no one function stood out. So what helped was making fewer.

| Change | Why |
| --- | --- |
| The writer joins what all stores hand it, for up to 4 ms | Each of nine pairs of sender and writer had its own appends and syncs. This replaces the 8 ms pacing of merges. |
| A round of time waits 8 ms after a crowd of five, not 4 | Half the rounds, for 2 ms more on average. |
| Reads share a barrier call during a merge | A third fewer calls, for up to 8 ms. |
| No poll follows a question about an era that has been left | After every store had restarted, each made 250 calls a second with no traffic at all: the search for a crossing with the lost era asked for a poll, and each poll for another search. |
| One connection for brief calls (`trunk`, on `net/rpc`) | With it and without, in one build: 4.3 and 4.6 cores. |
| A call's goroutine grows its stack once, at its start | Copying deep stacks was 0.16 core, and is now 0.02. The trunk gained nothing until this was done, as `net/rpc` starts a goroutine for each call. |
| A timer in place of a goroutine and a ticker for each wait | Most waits end before the first look. |
| `segmentio/encoding` for facts | See below. |

| A fact with 100 inputs, µs | `encoding/json` | Its version 2 | `goccy` | `segmentio` |
| --- | --- | --- | --- | --- |
| Encode | 256 | 314 | 144 | 154 |
| Decode | 987 | 464 | 276 | 280 |

A test holds the quick encoder to the standard one's bytes. The generator still decodes every answer in full.

## The tail

A half-size model: the full storm on 16 cores, `open`, with 2,500 writes and 500 reads a second on each side. Each stage
was timed, and execution traces showed what goroutines waited for. The slow calls were not slow in any one stage. Whole
stores stood still for 50 to 200 ms about once a second, at each collection.

- A fault on a huge page took up to 100 ms on this machine, and was 8% of the stores' time. It cannot be interrupted, so it holds up
  the end of a collection.
- `unique.Make` waits for that end, and was called under a partition's lock. One such wait lasted 200 ms. Bulletins are now held
  by number, which also took an idle store's collection from 43 to 28 ms of processor time.
- With more threads ready than cores, a thread that holds a lock waits several slices of 2.8 ms for its turn.

| Each line is one run, unless it lists more | Writes, 99% | Reads, 99% | Merge, s |
| --- | --- | --- | --- |
| The shared calls alone | 299, 260 | 172, 158 | 23.7, 20.1 |
| With 0.3 ms slices, and 10 calls in flight to a writer in place of 3 | 258 | 139 | 23.2 |
| One bulk core a store, not two | 158, 119 | 86, 73 | 28.2, 30.9 |
| No huge pages | 231 | 120 | 22.4 |
| No memory limit, so fewer pages given back and touched again | 191 | 107 | 19.4 |
| No `unique`, and a generator that collects less, on fewer threads | 143 | 87 | 21.4 |
| That, with 10 in flight | 199 | 121 | 24.9 |
| **That, with 0.5 ms slices (kept)** | 170 | 103 | 25.4 |
| That, with both | 111 | 73 | 22.0 |
| With both, and 4 threads a store in place of 6 | 283 | 160 | 17.4 |

The noise is as large as most of these differences. The slices were kept because the 99th percentile of a store's pauses
was 17 to 25 ms in the three later runs with them, and 42 and 67 in the two without. On `open`, most slow calls come in the first two seconds,
when the heap's spare room is first touched and blocks arrive as fast as memory takes them.

With cores to spare (`satellite`, a tenth of the storm, half the traffic on one side), writes had a 99th percentile of
58 ms with no fault, 62 with a store paused and 197 with one killed; the slowest call took 394 ms. In the last run it was
25 ms at the stores until the final seconds, long after the kill. What slowed those was not found.

## Dropped

- **`fasthttp` under the generator** ([code](experiments/lean-transport/lean.go)). It saved about a tenth of the generator, or 3% of the whole, which
  does not pay for a dependency or for a drill that calls differently from a real device.
- **Stamping while the round of time is still under way.** A stamp is written once, so it cannot be taken back if the round disagrees. Not built.

## Wrong guesses

- That `net/http` between stores was most of the cost. Replacing it saved 7%.
- That a write waits for its partition while a large block goes in. Home and imported records have separate turns.
- The first trunk hung in its first test. It answered the upgrade and then took over the connection, dropping
  the buffer of `net/http`, which by then may hold a byte of the first call. It now takes the connection over first.

## What is left

The public API's own HTTP, at both ends, and the runtime's waking and sleeping are now over half of the cost. Untried: touching
the heap's spare room ahead of need from a thread that holds no processor, and opening the import's window gradually.

## A second round

The aim was half of release 0.1.0's processor time for a single write. **It was not reached: it is 0.74 at three stores, and 0.73 at forty.**
[The program](experiments/calls/main.go) makes 5,000 writes a second from 1,000 sources, on a machine of eight cores that does nothing else.

| Three stores, one run each | µs a write | Median; 99% |
| --- | --- | --- |
| 0.1.0, twice | 590, 621 | 12; 19 ms |
| Before | 656 | 15; 36 ms |
| One beat for all stores' rounds of time; the trunk without `gob` or headers | 455 | 17; 29 ms |
| No maps, contexts or timers for a write of one partition | 441 | 17; 28 ms |
| The same, with brisk admission and other work | 461 | 17; 27 ms |

The beat replaces three waits by one. Each store used to hold its rounds at its own times, so handing on and appending each had to wait for a crowd again. Stores know the
era's time to a millisecond or so, and now round at its multiples of 16 ms. Their writes reach each writer together, and its appends reach each replica together.

A mistake measured the floor. Sent a batch of a newer version, 0.1.0 refused every write, and that cost it **337 µs** each: `net/http`, the token and waking a thread. That is already over
half of a saved write, so the aim needs another HTTP server, or clients that batch.

At forty stores one machine is saturated, and then hides the cost, since calls grow as they wait: 1,269 against 1,353 µs. So the drill ran on ten machines for each release, with 5,000 writes a second on each side
and the link up, and then with the machines swapped. The stores used 26.0 and 24.9 cores, against 35.0 and 34.4, at a median of 37 ms against 29. Two changes serve that size:

- A round asks two witnesses, and the third only if they fail it.
- The placement keeps stores to few partners. A writer copied to about twelve stores, so no two writes shared an append; now it copies to two to five. The price is that a lost store is
  refilled from fewer, and that each of its two heirs takes half of its writes. Fewer sets of two stores can take a majority with them, too.

Not built: sending the third copy late, in larger calls. A read at that replica would then have to fetch.
