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

## What is not at hand

At first a repeat was looked for only on its own thing, and one that came before its original crossed. Nothing can know whether that original will be home-only.

| Option | Result |
| --- | --- |
| Keep it at home, and release it when the original proves shareable | The two forms have different ids, so a retry would count twice. Not built. |
| Keep it at home only if its source has made home-only reports | A source's first one leaks. |
| Keep it at home, unless it warns, of a thing that is already shared, for a source with no home-only reports | Built first. A review sent such a repeat with a note, and then its original as that source's first home-only report: the partner had the closure and the note. |
| Keep them all at home, unless the sender says `shareable` | Released, and wrong: 588 saved reports of one workload never crossed, and a partner showed a closed bridge open. The test devices had been changed to say `shareable`, which hid it. |
| Hold it for some minutes, and then decide | Not built. Being home-only is part of the id, so a held record would be a third kind in every format. And an import point promises all that was saved before it, so each partner's would wait too. |
| **Let it cross, unless what is held speaks against it** | Chosen. A saved report must cross. |

That has a price: a repeat that comes before its home-only original crosses. It stays only if all that its source has said on that fact is home-only, or the original is in the same batch.
A withdrawal of nothing used to be judged by all that its source had said of the thing, and is now judged by the fact alone, for the same reason.

Ids in free text, and citations of other things, are looked up in an index of each partition's home-only records. It replaced a reading of them all for each batch.
Bulletins were at first looked up with no barrier, and an error was dropped. That leaked four ways, so they now wait for the barrier like the rest. See [the bug](bugs/retelling-crosses-when-its-sender-hangs-up.md).

## Two leaks that stay

**A repeat that comes first** (`early-repeat-of-a-secret-crosses`). Take two histories that are the same for ten minutes after an unmarked repeat is saved. In one its original never comes, so it must have crossed by then.
In the other the original then comes, home-only. What has crossed cannot be called back, so no rule keeps both promises. To refuse the repeat until its original is held would lose a radioed closure instead.

**Two tries** (`two-tries-get-two-lanes`). The first try is checked before the home-only report exists, and its retry after. A model tried checking again just before the write, on five stores in simulated time, and then cut the writer off.
Its write failed, and the retry was kept at home. But each of the three stores that held the partition had sealed the first try, and spread it once it was back. So no check can help: a store cannot tell a sealed block that was refused from
one that was saved, whose other holder has lost its disk. The first try told nothing that was secret when it came, and the two share one vote. To give them one id, the stores would have to agree on each such report's lane before any writes it. That was not built.

**Their senders are told.** After a home-only report is saved, one look at its fact finds a shareable repeat of it, or a try with its number, and the receipt warns. The look fails no write, and waits a second at most.
It reads the picture and not the history, or a system that writes back every fact would make each home-only write read one. So it misses a repeat that has been superseded, or that is on another fact.

## An all-clear that its withdrawal overtook

A withdrawal stays at home if all that it takes back is home-only. An all-clear that it overtook then crossed, and nothing abroad ever took it back.

| Option | Result |
| --- | --- |
| Check only reports with an old token | The token may be as new as the withdrawal. Not built. |
| Send every all-clear through the barrier | Built first. It leaves one that is checked just before its withdrawal is saved, and written just after. |
| Refuse such a write at the replicas | A log cannot have holes. Not built. |
| Release any home-only withdrawal that takes back a shareable all-clear | A retry of the all-clear would then send abroad one that its sender had marked. Not built. |
| **Look before the write and again after it, and note which withdrawals a store kept** | Chosen. |

The first look keeps the all-clear at home. Both writes look again once they are saved, so at least one sees the other, and saves a bare shareable twin of the withdrawal. Neither is confirmed
before that, so a retry finishes the work of a store that died. The note is a private record, under a name that falls in the thing's own partition. Whether a withdrawal takes a claim back is asked of
the verdict rule, so other boots and bulletins are covered too.

## Rulings

A ruling must name each report against it, or it is reopened. It must also hold on both sides.

| Option | Why not |
| --- | --- |
| Blind the home-only ids | The verdict would need a secret to match them, and a bundle could not be checked. |
| Keep the whole ruling at home | The partner would stay contested, or open, over one private note. |
| Two records: one shareable, and one home-only that names everything | Chosen. It needs nothing of the verdict rule. |

The two are numbered in different boots. In one boot the gaps would have shown the partner that something was held back. The
reason goes in the home-only part, since "the manager is right: 9 Elm St" is how people write them.
