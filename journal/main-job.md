# The main job, and its number

## The problem

Two networks run apart for 36 hours and each saves 60 million observations. The number is the merge time: from link-up
until, on both sides, everything is durable on a majority and every verdict reflects it.

Three replicas a side means 360 million record-applies. To finish in about ten seconds on 32 cores, one apply may cost
under a microsecond with decoding, counting, claims and verdicts all included. On the `satellite` profile the processor
does not matter at all: each byte an observation costs 32 seconds. So both budgets had to be met by one format.

## What that ruled out before any code

| Idea | Why not |
| --- | --- |
| Reconciling sets of ids | After a clean cut the difference is nearly everything, and an id costs more than the packed record. |
| A signature or a hash-tree leaf for each record | One SHA-256 leaf and its share of the tree cost more than decoding the record. See [hash-leaves](hash-leaves.md). |
| A set of all ids, for counting once | 1.9 GB at 16 bytes each, and a cache miss for every record. |
| Packing at link-up | Encoding is five times dearer than decoding, and the cut has hours to spare. |

## Where the design departs from the first sketch

**A block is a set, not a sequence.** The first sketch kept each record at its position and hashed positions. But
devices upload in batches, so arrival order is mostly noise: within one five-minute round of uploads a partition's 540
records come in random order, which costs log2(540/e), about 7.6 bits a record, to describe. Leaving positions out lets
a block be sorted by thing, which is also the order in which claims are cheapest to update. The price is that only the
origin, which keeps positions on its own disks (3 bytes a record), can cut a block. That led to two more mechanisms:
any store of the origin seals any range on demand, and a receiver asks for one seal over many tiny live blocks so that
it can join them.

**Stores pull; gateways only carry.** The first sketch had gateways compare frontiers and share out ranges, which needs
some way for them to agree who has what in flight. With the importing store as the puller, that is a local table, the
half-received block survives the gateway's death, and repair and import really are the same code.

**Governance is not a log.** See [documents-not-logs](documents-not-logs.md).

**Duplicates are found by doubt.** The first idea was to keep the lowest and highest sequence number in each claim and
recount a partition whenever a record fell between them. On paper that fails on the most ordinary merge: live reports
cross ahead of the backlog, so with any shared history the whole backlog lies between an old claim and a live one, and
a month of history would be recounted at every link-up. Keeping each block's range of sequence numbers for each
source (12 bytes a source) settles those doubts without reading anything.
