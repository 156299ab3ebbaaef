# Sending each source's latest claims first

## The idea

A verdict depends only on each source's latest claim on a fact, which is about a third of the records. Sent first, they
would make the whole picture right long before the history has crossed. The bar for keeping it: the picture at least
twice as soon on `satellite`, for at most 15% more bytes, with the import point still truthful.

## What was measured

`experiments/latest-first` splits real blocks of the full storm (8 partitions, 1,785,548 records) and packs both halves
with the product's codec. On `satellite` time is bytes, so the ratio of bytes stands for the ratio of times.

| | Bytes a record of the storm |
| --- | --- |
| One block | 6.78 |
| Latest claims (35% of the records) | 3.19 |
| The rest | 4.17 |
| Both | 7.35 |

So the picture would come 2.13 times as soon, for 8.4% more bytes. The guess beforehand was 18% more: the history half
was expected to lose more from being sparser, but it keeps the long runs of one source on one fact, which pack best.

## Why it is not in the product

It clears the bar on bytes, and **it was not built end to end**, so that ratio is a bound and not a timed merge.

A block is held whole or not at all, and the frontier, the seal, the count and the receipt all rest on that. A first half
would need a seal of its own, a way for the frontier to say "this much of that range", and repair and relay of halves.
Until its history came, a fact would list inputs that its history lacks. The merge itself would end 8% later on every
link. The urgent lane already brings bridges and shelters in the first tenth of the time.

The cheapest sound way looks like this: the packer stores a large block as two bodies under two roots, the importer
fetches all first bodies before any second, and a first body goes to the picture on every replica but to no frontier. The
import point would not move until the end, as now.
