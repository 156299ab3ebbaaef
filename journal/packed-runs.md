# Claims packed in bits

## The problem

The first runs spelt each claim in LEB128 numbers, 16 bytes in all, and the store took 21 bytes an observation where the aim was 14. Reading them was slow too.
In a profile of the full quiet merge, 20 of 267 core-seconds went on decoding claims, half of that on tellers. Collecting garbage took 19 more, and much of
it was spent following the pointers in cached tables of tellers. Under traffic each number that was read paid a write barrier, since a reader was a slice.

## Where the bytes are

One partition of the full reference storm, as a real store had packed it: 247,500 records, which leave 80,400 claims on 14,600 facts.

| A claim's field | Bits |
| --- | --- |
| Reading, against the stamp | 22.4 |
| Latest | 19.3 |
| Sequence number | 15.7 |
| Teller | 11.8 |
| The stamp's width | 9.1 |
| Mantissa; shape; confidence | 4.8; 4.0; 0.7 |

That is 11 bytes, and a group's widths add 0.8. The storm's device clocks are up to 40 minutes wrong, so the readings are nearly random, and an observation's id needs them exactly.
Beside the claims' 950 KB were 190 KB of keys and labels, 180 KB of extras and 36 KB of tellers.

## Options

| Option | Why it won or lost |
| --- | --- |
| No runs: read the block, which is sorted by thing already | A read would unpack a page of 16,000 records. |
| The block's own coding, for claims only | About 7 bytes a claim, but 120 ns or more to unpack, and only a page at a time. |
| A line for each teller, from its numbers to its clock | Worked out, and not built. It would save about 13 bits a claim and cost 4 for the lines, or 0.4 bytes an observation. It needs two passes to write, triples a table of tellers in memory, and gains nothing where a teller has six claims in a run, as in the field. |
| Sort a fact's claims, and keep differences | About 3 bits a claim, since most facts have five. Not built. |
| **Shapes in a dictionary, and groups of 16 claims with a width for each field** | One pass to write, no branch to read, and any fact can be read alone. |

## What each step gave

Bytes of runs for each record, on twelve such partitions, with their small urgent runs.

| | Bytes |
| --- | --- |
| As it was | 8.76 |
| Groups and shapes; names that share their beginnings; labels of 6 bytes | 6.68 |
| Widths named in 4 bits each; no digest where the texts give it | 6.31 |
| References that share their beginnings; long mantissas after the group | 6.18 |

Positions, which a home block has for each record, went from 3 bytes to 17 or 18 bits: 0.4 bytes an observation.

A label of 48 bits lets a change go unnoticed once in 2⁴⁸ changes. Four bytes would have made that likely in a store's life.

## Wrong guesses

- **A dictionary of the groups' widths.** We expected a few hundred. One run had 5,134, so the dictionary was 41 KB and each group paid a lookup in a map. A fixed table of 16 widths for each field is smaller and quicker.
- **Reading every number without a branch.** It has a dozen cycles of latency, and most numbers in a key are one byte, which the processor predicts. With that case first, and a scan that does not compare
  a cursor with itself, a page of the contested list went from 538 ms to 228.
- **One float widened its whole group.** In the field a fifth of the devices send 17 digits, and mantissas averaged 16 bits a claim.
- **A scan may reuse its buffer, since nobody keeps a body.** The list of things did. Its test crashed, and it now keeps a copy.
- **Huge pages** were asked for on the benchmark's heap, since a random load costs over 100 ns on these machines. It was no quicker.

## Tellers

A run's tellers are found by name 256 at a time, when a claim first needs one, and kept as 4-byte numbers. A read of one fact in the field storm used to look up all of them.
In the full field storm a run names 50,000 boots, and looking them up again after the cache had dropped them was 11% of the merge. They now have a cache of their own, which holds no names.
The importer hands its own numbers to the picture with the run.

A revocation asked each run for all its tellers. The head now has a Bloom filter of the sources, of about 11 bits each. A source that never reported costs 49 runs in 50 only a look at their heads, and the other its table of tellers. No page is read.
`BenchmarkIdleRevocation` gives 31 µs for a partition of 23,000 records, and 42 for one of 230,000.

## What is left

The aim of 14 bytes is **missed**: the full storm takes 17.6 as its merge ends, against 21. At a fifth of the storm, 1.8 of that went once the stores had tidied, mostly the verdicts from before the merge.
The field storm takes 36 against an aim of 26; lists of each partition's boots, in runs and surveys, are by our estimate a fifth of that. These would bring the reference to about 14.5, each at a price in time or code, and none was built:

| | Bytes an observation |
| --- | --- |
| Surveys that name sessions by a number for the whole store, in place of 7 bytes of key | 0.3 |
| A line for each teller | 0.4 |
| Positions against the order of the stamps, which needs a sort at each packing | 0.3 |
| A shorter row in a sheet | 0.2 |
| An observation's 16-byte id in the place of its note's 32-byte digest | 0.1 |

Lists and tiles still take two to six times as long as 0.1.0's arrays did. They read every row, at 25 to 80 ns an entry. A sheet of the queued facts, and a count of rows in each docket, would spare the two commonest lists that.
