# Proving the picture time

A store says by `picture_as_of` that its verdicts are already those of the whole merge. The drill times that claim, so it must also test it:
a build that set the field at link-up would otherwise have the best figure.

## What to compare with

Traffic goes on through the merge, and crossings keep coming, so the finished merge's answer is often rightly different from the early one.

| Way | Why not, or why |
| --- | --- |
| Compare picture digests | The digest covers input ids, which a summary lacks, and it never stands still under traffic. |
| Keep the traffic off the sampled things | It would make the workload easier exactly where it is watched. |
| Compare with the final answer, for facts that nobody touched | It is exact, but one later crossing changes the policy version, and busy facts are always touched. Kept as a second test. |
| Try every subset of the reports in flight | A report beside a summary's row may rightly give neither verdict, and a busy fact has thousands. |
| **Run the plain model on the reports that the answer owed, under the crossings of that moment** | Chosen. A fact with a report in flight is counted and left out. |

The model had left out rulings, revocations and ranks, so on the `field` workload it skipped just the facts on which a summary is hardest. They were written
from [the rule's page](../internal/model/verdict/README.md) alone, and agreed with the product on 60,000 random facts at the first run. The first `field` drill then failed, by the checker's
fault: a hidden copy of a retry is listed as `replaced`, but as `revoked` if its source is.

## In the simulation

Its eight things are all busy, and a summary's inputs have no numbers. So it has two tests. The weak one applies to every answer: each source's latest owed report, or a later
one, must show by its value. The strong one needs no model. Half of the things go still after the storm, and any two answers that owed the same reports under one policy
must agree, wherever and whenever they were read. That compares a summary with its origin's records, and with the importer's own later.

In its first 44 seeds under faults, the strong test found a point that claimed too much, in two. A fact ranked 4051 on the summary and 0 on the records,
and the answer claimed to reflect every report. Five more hung, on a mutex that was held across a wait. Every single test of the summary had passed.
One more seed of 64 hung after that was mended. It did not hang when replayed, and its stacks were not kept.

The mutation that claims the picture at a summary's first piece went unnoticed at first. On a fast link all three pieces came between two readings, a second apart.
The story now has a slow link, and reads every 150 ms. A second mutation, which renewed the point without fetching patches, only made the importer spin, and was dropped.

At `d8f6fba`, seeds 6 and 50 of `TestSummariesUnderFaults` failed, of 64. Status, value, rank and weights agree. But one vote, by its weight a bulletin's, is credited to
another source of the same network by the summary than by the origin's records. In both the summary names the lower of the two. [The cause](summary-is-right.md) was a tie between two bulletins.

## Faults of the checks themselves

- Seed 157 seemed to show a picture point that claimed too much. The simulation placed a label in any era that could have shown it, which had always been safe for import points.
  But while urgent things are an era ahead, `picture_as_of` is an old point put in the new era's labels. It is now placed in the era that the answer names.
- A summary's `replaced` input may be a repeat, and does not say so. Two seeds of a hundred called it invented.
- The drill took a first page of inputs that ended without weight for the end of the votes. Inputs are listed by role first, so a busy fact failed with "98 of the model's 104 votes".
- An answer that makes no claim is asked for again, and holds the picture time back. But a fact with a report beside its row makes none until the patch, and a busy one
  soon has another. That turned 48.7 s into 80.3 s. Such an answer now still owes the storm, and only its facts with reports in flight are left out.

## The cost of the check

At 3% of the storm the checkers used 67 core-seconds. The model took 35% of that, reading the export 16%, and asking for verdicts 9%. Nearly half of the model's share was scoring the rule against
the truth, which judged each fact a second time, and in both networks, though only the first's figures are reported. It is now done once, and only for facts that the traffic touched.
Comparing the second network by its digest alone would save more, and was not done: the digest is one of the things under test.
