# Hash tree leaves: one thing's rows, verified once

## Problem

Every imported record is hashed before it counts, inside the merge time. The same tree gives receipts. A verdict rests on *all* of
a thing's records, so a receipt should also show that a block holds no others.

## Contest

Code: `journal/experiments/hash-leaves`. 850,322 records of four partitions of the full storm, in sorted blocks; an RFC 6962 tree
with SHA-256 over rows. The program checks that its tree for things has the root that package `block` gives. A receipt is the rows
and sibling hashes that prove one thing's records in one block. Unless leaves are things, it must include the record on either side.
Times are the best of three on one core of a shared and busy EPYC.

| Leaf | Hash, ns a record | Median receipt | Records of other things in it |
| --- | --- | --- | --- |
| One record | 345 | 1,385 B | 2 |
| 16 records | 111 | 2,102 B | 18 |
| 256 records | 90 | 12,600 B | 245 |
| **One thing's rows** | **90** | **1,046 B** | **0** |

A second run gave 423, 110, 85 and 107 ns, so the last three are within noise of each other. Package `block` took 116 ns for the same tree, as it keeps every node for proofs and goes through `tlog`.

Where to verify, in nanoseconds a record, from the same run. At that time every replica decoded anyway, to build its picture; [now only the importer does](one-pass.md).

| | The importer | Each other replica | Three replicas |
| --- | --- | --- | --- |
| At every replica, in the pass that builds the picture | 229 | 229 | 687 |
| Once, in a pass of its own, and a CRC-32C (0.3 ns) after | 229 + 133 | 133 | 628 |
| At every replica, in a pass of its own | 229 + 133 | 229 + 133 | 1,086 |

## Choice

One thing's rows. It hashes about as fast as a fixed run, has the smallest receipt, and discloses nothing about other things.

Verify once, at the importer. The first row looks nearly as cheap, but records cannot enter the picture before the root is known,
so it would have to hold a whole decoded block, 20 MB, at each replica. The real alternative is the third row, which for 120 million
records is 55 more core-seconds.

What it costs:

- A receipt is all or nothing for a thing. The busiest thing in these blocks has a receipt of 2 MB, even to prove one report; with a
  leaf for each record, one report would take about 650 B.
- A replica trusts its own network's importer to have checked. The seal is stored with the block, so it can be checked again.
- With one record a thing, as in a live trickle, this is the first row of the first table.
