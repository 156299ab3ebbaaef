# The verdict rule

This is how rule 1, of release 0.1.0, came about. [An all-clear has to be earned](earned-all-clear.md) tells what rule 2 changed, and why.

## The problem

Two networks' reports on one fact conflict, and both sides must reach the same answer without a shared clock. The aims, on
the storm's status facts: at most 13% contested, and at most half as many settled wrongly as when the newest device
timestamp wins. The starting design gave a rule that met both in a probe (11.9% and 2.7%) but had no cap, no rule for
dissent, and nothing exact on numbers, rulings or pruning. The result is still the frame of [internal/model/verdict/README.md](../internal/model/verdict/README.md).

All figures come from `TestStormAccuracy`: two networks of 4,000 sources, bulletins as the storm sends them, stamps 10 s
wide plus 2% of any wait for coverage, a crossing at each end of the cut, and the truth at each thing's last status report.

## Tuning

Scale 0.02, three seeds. The newest timestamp is wrong for 6.21%, so the limit is 3.1%.

| Step | Contested | Settled but wrong |
| --- | --- | --- |
| First try: weights 1 2 4 8 16, margin 2, cap 1.5; every value but the best is a hazard, held against any milder value | 17.90% | 2.47% |
| The same, with "restricted" and "full" no hazards | 15.54% | 2.55% |
| The same, with only the worst value of each kind a hazard | 10.60% | 2.75% |
| Hazards: closed and flooded roads, closed and restricted bridges, lines down, closed and full shelters | 13.42% | 2.62% |
| and a restricted bridge is no hazard | 13.15% | 2.63% |
| and a hazard is held only against a value that is no hazard | 12.50% | 2.69% |
| (with a half-life of 50 minutes) | 12.22% | 2.80% |
| (with credibility from confidence 80) | 12.46% | 2.69% |
| and weights 1 2 3 5 8, margin 1.75: **chosen** | 12.36% | 2.68% |

The first guess, that more hazards are simply safer, was wrong in cost: it added seven points of contested facts and removed
a third of a point of errors. The world changes, and an old hazard from a high class stays until an equal comes by.

The last step came from 480 random draws over nine sets of weights and a few half-lives, margins and windows, on seeds 1
and 2. The best dozen all lay within 12.2 to 12.4% and 2.67 to 2.73%, so there is little more to find in those settings. The
one taken keeps the one-hour half-life. Seeds 1 to 3 were used for tuning; seeds 4 to 30 at scale 0.002 were run alongside.

Each row below changes one thing in the chosen treaty (`-storm.variants`, three seeds). The newest timestamp is wrong for
6.21% at scale 0.02 and 6.30% at 0.1.

| Variant | Contested, 0.02 | Wrong, 0.02 | Contested, 0.1 | Wrong, 0.1 |
| --- | --- | --- | --- | --- |
| example | 12.36% | 2.68% | 12.31% | 2.80% |
| half-life 20m | 10.92% | 3.73% | 10.85% | 3.88% |
| half-life 30m | 11.32% | 3.35% | 11.27% | 3.49% |
| half-life 2h | 13.51% | 2.63% | 13.61% | 2.73% |
| no decay | 20.74% | 11.25% | 20.75% | 11.59% |
| window 2m | 12.31% | 2.70% | 12.27% | 2.81% |
| window 30m | 12.47% | 2.65% | 12.40% | 2.78% |
| margin 1.6 | 11.90% | 2.87% | 11.89% | 2.96% |
| margin 2 | 13.00% | 2.45% | 12.98% | 2.55% |
| margin 3 | 15.20% | 1.93% | 15.17% | 2.03% |
| cap 1 | 12.39% | 2.72% | 12.33% | 2.85% |
| no cap | 12.32% | 2.68% | 12.28% | 2.80% |
| dissent 0.25 | 15.38% | 2.03% | 15.30% | 2.15% |
| no dissent rule | 12.36% | 2.68% | 12.31% | 2.80% |
| credible from routine | 12.39% | 2.96% | 12.35% | 3.09% |
| credible from professional | 10.29% | 2.76% | 10.14% | 2.93% |
| all but the best are hazards | 13.99% | 2.75% | 14.05% | 2.84% |
| only the worst is a hazard | 10.43% | 2.73% | 10.36% | 2.87% |
| weights 1 2 4 8 16 | 11.89% | 2.94% | 11.84% | 3.05% |
| weights 1 3 9 27 81 | 11.55% | 3.37% | 11.62% | 3.45% |
| storm bulletins unlisted | 12.35% | 2.68% | 12.31% | 2.80% |
| storm bulletins credible | 12.39% | 2.69% | 12.32% | 2.82% |

Two variants beat the chosen one on these figures and were refused. "Credible from professional" lets one officer outvote
a trained responder's "closed" into "open". "Only the worst is a hazard" does the same to "flooded". The measure counts
every error alike, and those errors are not alike.

At scale 1 (one seed) the chosen treaty gives 12.19% and 2.87%, against 6.25%. At scale 0.002 the mean of 30 seeds is 12.39%
and 2.62%, but a storm that small has only about 4,000 facts: two seeds were over 13% (13.15% and 13.30%), and one had 3.23%
wrong against a limit of 3.12%.

## Decisions that the storm cannot judge

The cap, the dissent rule and the issuer's class move the figures by hundredths. They are there for partners and devices
that behave worse than the storm's, and the scripts and property tests hold them.

**What a store may prune.** "Keep each source's highest sequence number" ignores a device that restarts its numbering.
"Replace by a higher number unless provably later" is not transitive: with x (number 1, at 50 to 60), y (2, at 0 to 100) and
z (3, at 10 to 20), each replaces another in a circle, and what survives depends on arrival. Adding "and ends no earlier" is
transitive, but a late retry then drops a restarted device's report, and brings an old report back into the inputs. The
rule taken is a higher number, in the same era, that *starts* no earlier. It is transitive, a retry does not disturb it, and
no true stamp of the higher number can be provably before what it dropped. The price is one kept claim for each era in which
a source spoke.

**A device that renumbers and sends no time token** was at first pruned like a late delivery, unflagged. Only its own clock
tells the two apart, and a clock set back 40 minutes looks the same, so the reading may call a person but must not pick
the value. Pruning now also needs a reading that is no earlier, which keeps the order transitive. "Or is provably later"
would prune more, but is not transitive. Keeping those claims was not enough: a claim kept only for its reading could
outlive a provable restart in step 3 and win, so that readings would have reached values. Such a claim is therefore replaced
before time is asked, and `TestDeviceClocksChangeNoValueOrWeight` holds that. The flag compares with every higher number and
not only the winner, or a retry stamped in a new era would bring a pruned report back to escalate the fact. The price is
one kept claim for each step back of a clock, and a false alarm, until the clock catches up, from a device without tokens.

**One whose clock is reset too** leaves only the order of arrival; see [the bug](bugs/renumbered-with-a-reset-clock.md).

**The cap is a multiple of the heaviest report**, not of the class's weight, so it ages with the reports. Otherwise a
thousand stale reports would fill it. It is below the margin, so a hundred of one network's top level cannot outvote one of
the partner's.

**Numbers share one cap.** A cap for each value does nothing against a crowd that varies its last digit. So strength is
defined on any set of claims, and the median is where the strengths of the two sides cross. That needs no division. The
opposition is pooled in the same way.

**Unknown is a fourth status**, with a null value. A fact whose claims are all withdrawn, revoked or unmapped would
otherwise have to show something, and repeats must not fill the gap, since adding a repeat may change nothing.

**Rulings lapse** once a credible later report has overtaken them and nothing they weighed still counts. Without that, one
ruling would make every later change of the world contested, for ever.

**Only four eras a network speak for a set of claims.** Comparing each era with each is quadratic. Leaving some out proves
less, never more.

## Speed

The aim was 40 ns a claim, and it was missed. The first version took 132 ns on the storm's facts. Part of that was the
benchmark's claims lying scattered over the heap. With them packed as a store hands them over, and the least predictable
loops written without branches, it took 110 ns, and 87 to 101 ns in most later runs on the same shared machine. The profile
is now flat: reading tellers and stamps 23%, setting aside 23%, counting 22%. A fact has only 11 claims, so much of the cost
is for the fact and not the claim. At 90 ns, 240 million claims are 22 core-seconds. Moving the slow part of the time lookup
into its own function gained nothing measurable.

### A second pass

In a full merge, judging was a fifth of all processor time, and a read of the busiest fact took 10 ms. The machine was so
loaded that one binary's runs differed twofold, so old and new were linked into one program and run in turn on the same
partitions. That program also checked that digests and answers were equal, and a second one that verdicts were, on 40,000
random facts. Cachegrind counted instructions and wrongly guessed branches.

| | Before | After | Measure |
| --- | --- | --- | --- |
| Settling the storm: copy, decide, hash, store | 205 ns a claim | 165 ns | best of 25; the median ratio was 0.79 to 0.80 in three runs |
| Reading 100 of 30,000 inputs, held oldest first | 11.8 ms | 3.4 ms | median of 101 |
| The same, held in random order | 14.6 ms | 4.6 ms | |
| Reading 1,000 of them, in random order | 17.7 ms | 7.4 ms | |

What helped:

- Together, to 0.88 of the time, and all the gain in reading: a fact's eras are numbered from 0, so steps 5 and 6 use one
  flat table; what is needed of tellers is fetched in short loops, where the cache misses overlap; and a page of inputs is
  chosen on 32-byte keys, from the newest claim back.
- Together, to 0.80: a claim is unpacked once and field by field; plain first-hand claims skip the tests of step 3; the
  leader's ballots say who supports it; and a claim's row in the table is worked out beforehand. The last was a surprise.
  The loop had been written to need no branch, but Go emits one for a `max` that feeds an address, and it was the most
  often misguessed branch in the rule.

What did not: fetching the tellers of a whole batch at once, with one shared table of authority bits, left the ratio at
0.87. It stays because a bench that the collector has dropped no longer looks each teller up again under a lock.
Profile-guided compilation of the benchmark took the ratio from 0.87 to 0.80 in one run, and is not used. The first guess,
that cache misses were the cost, was right only for the large fact. A small one costs over a thousand instructions a claim,
spread so evenly that no function has an eighth of them. Remembering a busy fact's answer was not tried, since the facts
that are read most are also written most.
