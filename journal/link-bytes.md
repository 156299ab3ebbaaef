# Where a link's bytes go

Two aims had no figures: the bytes at 100 stores a side, and that no workload takes more than in release 0.1.0. And 24 stores had taken a third more than three, for no known reason.

All runs are of `265f52c` with `experiments/link-bytes/meter.patch`, which counts each kind of call at the gateway, and each kind of block at the exporter. Links are simulated, so they have no loss.
Each figure is one run on a new seed, and every run passed its check. Sizes are bytes an observation.

## A hundred stores

The full storm over three `satellite` links, as 219 processes on 12 machines of eight cores, each store with 2 GiB:

    entente drill --hosts … --seed 8101 --scale 1 --stores 100 --gateways 3 --step 1h --link satellite --writes 500 --sample 2000

Beside it is a fiftieth of the storm over one `thin` link (`--seed 8104 --scale 0.02 --sources 80 --step 2h --writes 20`), with both sizes at once on one machine.

| | Full, 100 stores | A fiftieth, 3 stores | A fiftieth, 24 stores |
| --- | --- | --- | --- |
| **Summary and patches** | **0.82** | 1.10 | 1.22 |
| **All else** | **5.37** | 5.41 | 7.30 |
| Blocks and their seals | 4.96 | 4.72 | 5.24 |
| The table of sources | 0.14 | 0.15 | 0.15 |
| Watches, with the new reports | 0.15 | 0.19 | 0.56 |
| Requests, and small calls | 0.03 | 0.13 | 0.34 |
| The rest: TLS, HTTP and the links' own soundings | 0.09 | 0.23 | 1.00 |
| Fetches made | 11,701 | 251 | 3,516 |
| Watches opened | 1,247 | 16 | 579 |
| Urgent things; the picture; the merge | 12.7, 39.4, 211 s | 11, 22, 70 s | The picture 50 s; 117 s |

So at 100 stores the summary meets its aim of 0.85, and the history **misses** 5.0 by 7%. Three stores [took 0.82 and 4.83](timed-runs.md), on real links and another seed. No record was imported twice.

- **The coder loses nothing to the number of stores.** One table crossed each way, and recoded blocks took 4.65.
- **The other 0.31 of the blocks crossed as stored, or was broken off.** A store has at least two streams, so 400 fetches begin before the rate is known. They had taken 25 MB
  to the gateways when the summary recalled them, and under 0.7 million records had come whole. This is probably also why the urgent things are late. More began as stored while the table crossed.
- **A new report takes 83 bytes, where [it can take 32](joint-seals.md).** Among 200 watches a bulletin has one block on average, so no signature is shared.
- **The 24 stores' extra 1.9 is a cost of calls and of time, not of records.** They made 14 times the fetches, and their watches were opened again and again on a crowded link.
  That is 4.5 MB, which is much only because the backlog is small.

**Tried, and not kept:** holding the urgent lane's blocks back for the table too. I had guessed that they were most of what crossed as stored, and that it would save 0.14.
From the same storm's snapshot, all else took 5.36, and the merge 219 s. The links were part idle for 10 s, and no fewer records began as stored.
What may help is to share one number of streams among a network's stores, and one watch's signature among its partitions. Both change the protocol, and neither was built.

## Each workload, beside release 0.1.0

A tenth of the storm with 400 sources (`notes`: a fiftieth, with 80), three stores and one link, under 100 writes a second, on seed 8102 with `--step 1h`.
The two releases ran at once on eight cores. Each merged over `satellite`, and then from its snapshot over `fibre`, where no summary or table is made.

| Workload | `satellite`: 0.1.0 | Now | Of that, the summary | All else | `fibre`: 0.1.0 | Now |
| --- | --- | --- | --- | --- | --- | --- |
| `uuid` | 7.77 | 6.77 | 1.31 | 5.46 | 7.59 | **7.67** |
| `floats` | 9.58 | 8.59 | 1.32 | 7.28 | 9.38 | **9.46** |
| `notes` | 46.97 | 31.58 | 1.33 | 30.24 | 45.57 | **45.62** |
| `lopsided` | 7.05 | 5.50 | 0.51 | 4.99 | 6.80 | **6.88** |
| `loud` | 7.22 | 5.84 | 0.81 | 5.04 | 7.07 | **7.08** |

On `satellite`, summary and history together are 10 to 33% under 0.1.0's history. On `fibre` all five are over it, by 0.1 to 1.2%. On `uuid` the stored bodies alone
come to more than 0.1.0's whole, though their format is the same. Why was not found, and no run was repeated to tell it from chance.

Between those two links, a summary is made and the table comes late. So the two workloads that gain least were also run over one `storm` link, each release alone on the machine (`--scale 0.15 --sources 600 --step 2h`, seed 8105):

| Workload | 0.1.0 | Now | Of that, the summary | All else |
| --- | --- | --- | --- | --- |
| `uuid` | 7.64 | **7.79** | 1.21 | 6.58 |
| `floats` | 9.46 | 8.84 | 1.22 | 7.61 |

**There, summary and history together can be more than 0.1.0's history.** On `uuid` half the records that were served went as stored, so the table did not pay for the summary.
The history by itself is smaller on every slow link.
