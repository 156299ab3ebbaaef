# Admission and failover

## The problem

Two demands pull against each other. A call must get past a paused store in tens of milliseconds, which means sending it to a
second store without knowing that the first has failed. And when every device redials at once, saved writes a second must not
collapse, which is just what sending everything twice would cause.

## What was tried

**First version.** A store admitted a fixed 32,000 observations for each core. A client passed over a store that was silent to a
probe, or that had finished no call in 0.6 s. `BenchmarkWrites` (three real stores; devices that never run out of reports) gave
377,000 saved a second from 32 devices and 197,000 from 500. With 4,000 devices it collapsed: calls ran into the 30 s timeout,
and a run of 3 million observations did not finish in 70 s. The 32 cores were shared, at a load average of up to 200.

A goroutine dump of one store showed many saves that had moved on to a second or third writer though all stores were alive. A
fifth of its CPU went on settling the duplicates. Two guesses had been wrong: that the number of cores says how much a store
can take, and that 0.6 s without an answer means a store is stuck.

**Second version, kept.**

- The window of observations at work follows how long saves take. It shrinks by a third after a round slower than 0.3 s, and
  grows by a quarter after a quick round that had a queue behind it.
- A client's allowance for a probe grows with the store's recent latency. A store that passes probes gets 6 s, which is longer
  than it takes to answer 429 or 503 by itself.
- `/readyz` needs a majority, so a store that is cut off from its peers fails the probe and does not need the 6 s.

`TestACrowdGetsTheStoresFullRate` puts 4,000 devices on a modelled store, which wastes any batch that takes it over 3 s:

| Window | Saved a second, of 20,000 possible | Of 1,000,000 possible |
| --- | --- | --- |
| Fixed at 4,000 | over 18,000 | 79,800 |
| Fixed at 1,000,000 | 2,990 | over 900,000 |
| Adaptive | 19,990 | 993,960 |

On real stores, with 4 million observations a run (`-bench Writes -benchtime 4000000x`):

| Devices | Batch | Saved a second | 99th percentile | Saved |
| --- | --- | --- | --- | --- |
| 32 | 2,000 | 772,000 | 0.25 s | all |
| 4,000 | 35 | 552,000 | 0.56 s | all |
| 4,000 (2,000 got a turn) | 2,000 | 799,000 | 4.5 s | all |

The load average was 110 to 140 during these, so they are not a controlled comparison with the first version: the model is the
evidence that the window matters. With one store paused, the slowest write followed by a read, from a client that knew nothing
of the fault, took 133 ms (67 ms with the first version, on a quieter machine). With one killed it took 13 ms. The stores had no
other work.
