# What speaks of a home-only report stays at home

**Problem.** Only the report that was marked `home_only` stayed. Four small reproductions got its content abroad: a repeat by a
system that follows the feed, a ruling sent as an observation, a ruling that picked its value, and the id that a ruling names.
An id is a hash of a few guessable fields, so 300 guesses gave the value.

## Repeats, citations and withdrawals

| Option | Result |
| --- | --- |
| Refuse them | Loses a report, and an outbox cannot mend it. Not built. |
| Filter when exporting | Blocks are sealed by lane, so a shareable log cannot have holes. Not built. |
| Check at the writer, with no read | The writer may not be in the majority that saved the original. Not built. |
| Keep home every repeat whose original is not held | A closure that was radioed in, whose original never arrives, would never cross. Not built. |
| Read first, behind a barrier, and mark it home-only | Chosen. |

Only a batch with such a record reads anything, and the storm has none. A replica looks at the thing's history only if the picture
shows a home-only claim by a source that the record could concern. The picture alone is not enough, since it drops a superseded
original. `BenchmarkKeepingHome`, on three stores, at a load average of 45 on 32 cores, as medians of three runs:

| Batch | Plain | All repeats |
| --- | --- | --- |
| 1 | 3.3 ms | 4.2 ms |
| 1,000, over all partitions | 11 ms | 18 ms |

Being home-only is part of an id. So a record that is already held, in either form, is left as it was saved: that keeps the ids of
0.1.0, and of a retry that comes after the fact has changed.

A withdrawal crosses if its source also has a shareable claim on the fact, or the partner would go on counting that claim.

**Missed at first.** A relay need not name what it repeats, so its echo of a home-only value had no reference to follow. It is
now judged by its value, as a ruling is. And the audit expected every withdrawal to cross, and failed until it read the receipt.

**What cannot be known.** A reference names no thing, so it is looked for only on the record's own. And a repeat that arrives
before anything that its original's source has said of the thing is its sender's to mark.

## Rulings

A ruling must name each report against it, or it is reopened. It must also hold on both sides.

| Option | Why not |
| --- | --- |
| Blind the home-only ids | The verdict would need a secret to match them, and a bundle could not be checked. |
| Keep the whole ruling at home | The partner would stay contested, or open, over one private note. |
| Two records: one shareable, and one home-only that names everything | Chosen. It needs nothing of the verdict rule. |

The two are numbered in different boots. In one boot the gaps would have shown the partner that something was held back. The
reason goes in the home-only part, since "the manager is right: 9 Elm St" is how people write them.
