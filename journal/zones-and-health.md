# A lost zone, busy partitions, and one report of health

All figures are from four cores of a shared machine, with every node on them.

## A zone dies at the peak

The drill gave each node a zone of its own, so the loss of a site had never been timed. `--zones 3 --kill-zone` kills a third of the first network's stores and one of its three gateways when half is imported,
and runs the whole check without them. Each pair of merges began from one snapshot, in turn, on fibre links with 200 writes a second.

| Stores a side, scale | No fault, s | A zone dies, s | Worst ratio of a pair | Failed calls |
| --- | --- | --- | --- | --- |
| 3, 0.01 | 2.7, 2.8, 2.0 | 3.7, 3.4, 3.0 | 1.48 | 0 |
| 6, 0.01 | 3.4, 4.1, 4.3 | 4.3, 5.1, 4.3 | 1.26 | 0 |
| 12, 0.02 | 10.6, 8.8, 9.5 | 10.0, 8.9, 10.0 | 1.06 | 0 |

Nothing had to be changed for this. The loss costs up to a second, which is less than the 1.5 s before a silent store's imports are taken over. The last row flatters the product, since dead stores free their share of full cores. On separate machines,
two thirds of the links and importers would do the second half of the work, so I expect 1.25 times the merge, plus that wait.

## Busy partitions

The planner could always take weights, but nothing measured them. `node rebalance` now asks the network how many records each partition has. `experiments/hot-partitions` weighs by one network's storm
and loads the map with its partner's. It gives the busiest store's records as a multiple of the mean. These are counts, and not merge times.

| Stores | No weights | Weighed | No weights, other busy things | Weighed, other busy things |
| --- | --- | --- | --- | --- |
| 12 | 1.05 | 1.01 | 1.08 | 1.06 |
| 48 | 1.23 | 1.02 | 1.21 | 1.40 |
| 96 | 1.54 | 1.06 | 1.49 | 1.46 |
| 256 | 2.43 | 1.81 | 2.52 | 2.49 |

The busiest partition has 5.4 times the mean. At 256 stores each holds three partitions, so 1.8 is the floor, and the planner reaches it. Past about 140 stores, more stores do not shorten the busiest one's work.

Weights help only while the same things stay busy. After a storm elsewhere they gain nothing, and at 48 stores they lost. So stores do not rebalance by themselves. I also decided against founding the drill's networks with
the generator's own weights, which no operator could know. `--rebalance` does what an operator can do during a cut, and its time is reported.

## Health

An operator had to join `status`, `node list`, `link test` and each store's `/v1/node`. The first fails with no majority, and the second needs the root key.

| Option | Outcome |
| --- | --- |
| The command asks every store | Not built. A browser and a remote operator reach only some stores, and a store that the client cannot reach may be well |
| Stores gossip their condition | Not built. Idle traffic would grow with the network |
| **One store polls on demand** | Chosen. It is the poll that self-repair makes, and the advice about a dead store comes from running self-repair's own decision |

A report is one call to each node, and is shared by all who ask within a second. Making it for 256 stores with a zone down takes 79 ms on a busy core. With 64 real stores the route took 12 to 33 ms and the command 72 ms, or 2 s while a store was paused.
A network of 256 real stores did not start on these four cores, so that size was not timed from end to end.

My first version counted only replicas. With two of four stores down it called half of the partitions merely at risk, though a store also needs most of its peers for its lease and for the time. It now tries both.
