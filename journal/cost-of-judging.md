# What judging a claim costs

## The problem

Settling partitions took 97 of the 267 core-seconds of the full storm's quiet merge. The aim for the whole merge is 125. Release 0.1.0 judged a claim in 230 ns.

| In that profile | Core-seconds |
| --- | --- |
| The rule | 29 |
| Decoding claims, and finding their tellers | 20 |
| Going through the runs' keys, on all three replicas | 17 |
| Hashing inputs, and noting their authorities | 13 |
| Writing and adopting rows | 10 |

The merge needs about 89 million claims judged, in 8 million facts. The roofline is taken to be one short pass over each claim to decode it, one to find whether it is cold
and one to hash it, and then the weighing of three or four: about 1,000 instructions a claim, or 170 ns. The aim was 200 ns.

## Finding out what is dear

No line of the profile was above 3%, these machines have no hardware counters, and one benchmark took from 330 to 800 ns a claim as their neighbours came and went. Three tools helped.

- **Two builds pinned to one core,** each timed by its own thread's clock, meet the same neighbours. Their ratio repeats within a few percent.
- **`valgrind --tool=cachegrind --cache-sim=no`** counts instructions by line, with no noise. It runs a Go test with `GODEBUG=asyncpreemptoff=1`.
- **A chase through memory** took 5 ns a load up to 512 KiB, and 90 to 170 ns from 2 MiB. The shared cache is of no use here. Huge pages made no difference up to 8 MiB.

We guessed at wrong branches, which cost 10 ns each. But a fact that had just been judged twenty times still took 70% of its first time.
The count then showed **29,000 instructions for a fact of eleven claims**, several times what we had reckoned from the source. The compiler keeps no variable in a register across a call, so
one rare call makes a whole loop load and store them. A tuple assignment of structs goes through a temporary, and `max` becomes a branch if a load depends on it.

## What each change gains

`BenchmarkSettle` has full-size partitions that have judged their own claims, and are then given the partner's. These are instructions for each fact of one of them, each change on top of the last.

| | Reference: judge | Adopt | Field: judge | Adopt |
| --- | --- | --- | --- | --- |
| Before | 32,300 | 4,360 | 45,800 | 4,930 |
| Inputs hashed as words; the rule found once | 30,700 | | 43,400 | |
| A witness's claims linked, and not sorted; only counted values read; no JSON decoder for repeats | 29,900 | | 41,400 | |
| [Packed runs](packed-runs.md), and tellers of 32 bytes | 29,100 | | | |
| No calls in the rule's loops; ballots ordered by two numbers | 28,000 | | | |
| Each cursor's key compared once | 26,900 | 3,440 | 40,800 | 3,940 |
| A group decoded in three loops | 24,700 | | | |
| [Labels presumed](judged-once.md#presuming-the-labels); a cheaper hash | 24,300 | 1,700 | 38,500 | |
| No SHA-256 of an extra until its id is wanted | 23,700 | 1,690 | 35,300 | 2,070 |

The last row is flattered, as valgrind hides the processor's SHA instructions. Small tellers save misses and no instructions: 8% of the time on the reference, and 15% on the field storm.
Eight thousand of 176 bytes had not fitted the cache.

| ns a claim, on one core together, in two runs | Before | After |
| --- | --- | --- |
| Reference: judge | 386, 411 | 300, 313 |
| Reference: adopt | 50, 52 | 29, 34 |
| Field: judge | 753, 855 | 525, 581 |
| Field: adopt | 70, 79 | 50, 54 |

**So the aim of 200 ns was missed.** The rule is now two fifths of the instructions, and none of its functions is over 4%.

The rule's answers were compared with the old code's on 100,000 random facts after each of its two rewrites: every verdict, role, weight and row. Only which of two identical copies is kept differs.

## What the benchmark hid

The profile of the full field storm had two costs that the benchmark lacks, since it has no retries and one policy. Of 292 core-seconds of settling:

- 17 went on the ids of retries. Copies are now compared field by field.
- 32 went on looking for the partner's revoked sources, with a hash of each claim's names, in every layer. Now only layers that name one are read, and each witness is hashed once.

A count of each pass then showed that **half of the claims judged in a field merge were judged for nothing.** The link's first crossing made every replica judge the facts that span eras, which are the
busiest, and the partner's revocations made it do so again, seconds before the import changed them anyway. At 0.08 of the storm that was 10.0 million claims, beside the import's 9.8.

A crossing now defers a partition's verdicts until its backlog is in, and adopting stays cheap when it carries the change of policy. Settling in that merge went from 26 core-seconds to 17, in one run each.
The merge's total did not move: 83 in both, and 104 in a run between them on a slower machine. One pass for a crossing is left on every replica, of 4.1 million claims. The count began when the stores
started, so that pass may come before link-up, and then so did 4.4 of the 10.0. That was not looked into.

## What failed, or was not built

| Idea | Why not |
| --- | --- |
| Profile-guided builds | 4% fewer instructions. The time was the same on the reference and 4% less on the field storm, and a first build takes minutes of processor time. |
| `GOAMD64=v3` | 1% fewer instructions. |
| A seek that compares stored prefixes, and spells no key | Built: 2.6 µs to 1.7. That is under 1% of a merge under traffic, for 70 lines. |
| Rewriting the rule's loops to be tight | Built, and expected to take a third off the rule. It took a ninth. |
| Setting home's cold claims aside during the cut | Not built. They are about a quarter of the claims, and work on each claim is two fifths of the whole, so it could save a tenth. Coldness depends on the policy and runs do not, so it needs a second copy of the live claims on disk. It is still the only way to keep [later storms](later-storms.md) from costing more. |
| Judging in the importer's pass | Not built. It spares decoding half the claims, 7% of the instructions, and a pass has only some of a fact's claims. |
| Claims with no pointers | Not built. Every package that makes or reads a claim would change. The copy that the judge is given costs 1.5%, and more during a collection. |
