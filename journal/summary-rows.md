# What a summary holds, and how it is coded

On a dish the merge waits for bytes, and nine tenths of them change no verdict. The aim was the whole merge's picture from at most 0.85 bytes an
observation, where a model of the rule had reached 0.78 at 50 to 80 core-seconds each way. [The protocol](summary-protocol.md) is another story.

Sizes are one network's megabytes for the full storm, scaled from 4 of its 256 partitions, without signatures. The benchmark draws the records itself, with
uploads every half hour; its `field` has the drill's names, floats, reboots, lost tokens, rulings, repeats and places, but no retries or outages of four hours.

## Where it ended

| | Reference | Field |
| --- | --- | --- |
| Entries, millions | 10.5 | 14.9 |
| Bodies | 45.1 | 79.3 |
| Bytes an observation, with seals, on three seeds not used for tuning | 0.76 to 0.77 | 1.30 to 1.41 |
| The same rows as plain fields, and zstd at its best over four partitions at once | 90.2 | 143.6 |
| Core-seconds to decode and check | 10 | 15 |
| To decode and lay out as runs, on each replica | 17 | 23 |
| To judge, on each replica | 26 | 53 |
| To make, from decoded records | 40 | 73 |
| Of that, to encode | 16 | 22 |

A drill over three real satellite links, a little earlier, carried 0.78 bytes an observation. The times are from a machine that ran both workloads at once. By estimate, an entry takes 40 binary decisions. At some 6 ns each, which is the latency of a multiplication
and a hard branch, decoding cannot go under about 2.5 core-seconds with this kind of coder. The rest is finding sources by name, and building strings. It was left,
since making and judging each cost several times as much.

The first benchmark gave the maker sorted records. Real ones come from a dozen blocks, and a store in a drill spent 81 core-seconds sorting them. Sorting the stretches of one attribute instead took making from 76 to 38
core-seconds on the reference. The search for rulings to ask about read every claim, at 8 core-seconds ahead of the first request. Now a run says whether it has any, and the reference spends none.

## What a row holds

| Choice | The other way | Reference | Field |
| --- | --- | --- | --- |
| No ids, unless named or asked for | An id for every entry | +169 | +238 |
| | For every entry of a fact that the origin has ruled on | 0 | +4.4 |
| Bounds to the grain of 64 s | Exact | +15.4 | +20.2 |
| | A grain of 256 s, which would change verdicts | -3.1 | -4.2 |
| No echoes | All repeats | 0 | +3.6 |
| One telling of a message, era and level | All tellings | +0.03 | +0.01 |

The last was expected to matter, since tellings never go cold. It does not: few facts hear one bulletin twice. It stays because it bounds what a thousand
relays of one bulletin can cost.

**Asking.** The first plan was to fetch a thing whole, with all its ids, when the importer holds a ruling on it. But the things with rulings are the busiest. So the
importer sends the first four bytes of each id that it cannot place, and the origin gives whole ids to the entries that match. On `field` that is 1.1 MB of questions, and 0.01 MB of ids.
The row repeats the question, so the importer knows what it need not ask, and can make the body again. A ruling that is provably earlier than an entry cannot name it, which would
spare most questions. That holds only if every stamp is true, so it is not used.

**Boots** are left out, since half of `field`'s devices have about ten. One step reads them: which of two equal tellings stands for a bulletin, which matters to a ruling that names only one. A row's order carries that.

**Patches** take 114 bytes for one new report, 37 each for 39, and 29 each for 390. Sixteen of those are the id. Without it, every patch would undo a fact's answers, and a busy
fact with an old ruling would go in and out of the queue for as long as the history took.

## The coder

Each figure is what the bodies grow by without that one part.

| Part | Reference | Field |
| --- | --- | --- |
| Look for a source among those of the thing's other facts | 1.77 | 4.15 |
| Patterns for names, in place of spelling what follows a shared prefix | 0.68 | 1.43 |
| A unit for numbers that follows the data | 0.02 | 1.40 |
| The highest credible class so far, as a context | 0.57 | 0.50 |
| A number against the one before it | 0.45 | 0.61 |
| The quarter of the era, as a context | 0.07 | 0.19 |

Three parts of the model were built again, measured, and taken out:

| Part | It saved, reference and field |
| --- | --- |
| A thing's pace, to guess its gaps | -0.15, -0.10. A body is too small to learn so many contexts. |
| Which classes would be cold at this time, from the treaty's window | 0.08, 0.09 over the highest class alone |
| Starting each context from a broader one | 0.10, 0.19 |

A coder of its own, with no branches, was about a sixth quicker than the one that recoded blocks use. It went too, so that there is one. That one's numbers saved another 0.26 and 0.41.

## Distance from the floor

The floor is what the generator's choices cost to someone who knows how it makes them, and not its seed. Where no such figure could be worked out, it is *fitted*: the column's own
entropy over 24 partitions of a new seed, 8103, in contexts that cost nothing to learn (`experiments/link-bytes/fitted-floors.patch`). That is an estimate and no bound, since better contexts may exist. The coder takes up to 2% more on that seed.
*One body* is the same coder over all four partitions together, so it shows what learning and naming sources again costs.

| Column, reference | Bodies | One body | Floor | The floor is |
| --- | --- | --- | --- | --- |
| Latest bounds | 13.50 | 13.34 | 13.15 | fitted, knowing how often the generator reports on each thing |
| Sources, and their names | 14.26 | 13.31 | 11.9 | 8.25 million pairs of thing and source, at 11.6 bits |
| Numbers | 5.87 | 5.80 | 5.3 | each level once, and then 2% of noise |
| Things | 5.36 | 4.66 | 4.9 | 7,800 of a billion numbers, and a kind. One body is denser, and has no tiers. |
| Widths | 1.63 | 1.62 | 1.65 | fitted; the coder takes 1.67 on that seed |
| Forms, counts and attributes | 1.89 | 1.79 | 1.52 | fitted, knowing the same rate |
| Words | 0.99 | 1.03 | 1.0 | fitted, by kind, last word, gap and class |
| Bulletins | 0.87 | 0.83 | 0.35 | one number for each thing; the hour is in the stamp |
| Confidences | 0.75 | 0.74 | 0.74 | 51 values |
| All | 45.1 | 43.1 | 40.5 | |

So the whole is 11% above the floor, and half of that is in naming sources. On `field` the columns are: bounds 22.9, sources 18.0, numbers 12.8, things 9.0, forms, counts and attributes 4.5, places 3.7, rulings 2.5, bulletins 2.3,
confidences 1.9 and words 1.7. Seven of the numbers' megabytes are the last digits of floats, which a verdict must show exactly.
Of its columns only three have a floor, all fitted: latest bounds are 3% above it, words 1%, and forms, counts and attributes 22%.

**The workload flatters one column.** Each body names its own sources, so that any replica can make it from one partition alone, and the storm's names are a word and a small number. With random
serial numbers of 12 hex digits, the bodies are 54.8 and 89.3, or 0.91 bytes an observation on the reference. One table for all partitions would mend that. It would have to be signed, fetched first and made
again for the check, and is not built. Nor is dropping the 8 bits of each name that its partition implies: 2 MB, for 256 hashes a thing.

## A claim beside a row

Until its patch comes, a new record is weighed beside the row. It cannot replace an entry, since what that entry had made cold is not there to come back. Queueing every such fact
would be safe, and would put every new report in the queue. The rule that was kept queued 3.6% of the facts touched in the storm's last ten minutes, and 5.2% on `field`. Another 2 to 3% showed something other than the whole merge's until the patch, which was [mended later](summary-is-right.md).

## What the properties found

Four properties draw facts of three networks, with every lineage, witnesses, seven eras, earlier treaties, and revoked, overdrawn and former members. The first version passed 4,000 of each. More seeds found:

| Seen once in | Fault | Mend |
| --- | --- | --- |
| 15,000 | The origin got an original, but its row did not change, so "not held" was never asked again | A new record always makes a patch |
| 20,000 | A retried telling beside a row was timed by another stamp than in the whole | It queues the fact, if a hazard is in sight |
| 100,000 | A hazard beside a row was replaced by a retry beside it | Such a hazard is in sight |
| 300,000 | A hazard that its own witness had replaced by number came back | The row keeps it, for 0.2 MB on `field` |
| 1,000,000 | A ruling that only an earlier treaty hears did not bring the ids that it names | Every ruling does |

One kind was not mended then: a retry whose stamp begins after its first copy's ends looks like a new report, and may answer a hazard until the patch. One of its stamps is false, and the property left it out.
With those mends, each property passed the first 1,050,000 seeds, and then a million new ones. One fact in eight goes through the codec. The reader took 900,000 fuzzed bodies without fault.

Twelve smaller rules were tried against the properties. Nine failed within 30,000 seeds: no revoked, flagged or withdrawn entries, no old tellings, tellings to the grain, no ids, no questions of either kind,
and no queueing beside a row. Two needed tests of their own: the order of boots, and a revocation after the row. So did letting a row's entries go cold, which changes a verdict only with five eras.
