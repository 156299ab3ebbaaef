# Attempts to bound what a store has already taken

Limits at intake cannot hold back a hazard, a partner's reports, or what is on disk. A model tried to bound both kinds of memory where they are spent. No change was kept.

## A fact that keeps only so many claims

Every run, join and judgement prunes a fact's claims in one function, so a limit there bounds them all. It kept, for each network and lane, one claim of each value,
then first-hand claims, and then those with the least hashes. With a limit of 500, the test fact had 4,949 reports of open, 50 older closures and one newer closure.

| In 20 trials, each with three orders of arrival | Whole | Bounded |
| --- | --- | --- |
| Settled and clear, against the newest closure | 0 | 18 |
| Trials in which the orders gave different lists of inputs | 0 | 20 |

Pruning has no policy, so it cannot tell which closure is credible or unanswered. Queuing every fact that has overflowed would end the all-clear, but for good, since no ruling could weigh what was dropped.
The limit would also have to be one number in every network, and so that of the least budget: about 130,000 claims, which larger stores judge rightly today.
What would do is a rule that can be judged in passes over sorted claims, and runs that hold a fact in several pages.

## A fact that is too large to judge

The other plan was to answer a fact over some size as queued and unjudged. It was rejected on paper, for three reasons.

- A fact's size on disk depends on which of its layers have been merged and pruned. Near the limit, two replicas with the same records would give different verdicts. The pruned size is the same everywhere, but finding it takes the whole fact in memory.
- An unjudged fact shows no hazard. Flooding a fact would then end a hazard, which only evidence may do.
- A partner on an earlier release judges that fact, so the two networks' digests would differ for good.

## Tellers that are freed

The table of tellers held weak pointers, a cleanup gave each one's dense numbers back, and runs and frozen claims held pointers in place of numbers.

- 50,000 names that no record had were freed. 50,000 that had a claim each all stayed, since the cached tables of their runs name them, and any scan would make them again. Those are the ones that grow.
- Numbers that are used again meet stale entries in the tables that they index. An `open` from an unmapped level took a dead teller's standing, and settled its fact, in 49 of 50 tries.
  The policy, a hearing and the ledger's surveys and counts all keep such numbers with no pointer.

The second could be mended table by table, at the risk of a wrong verdict for each one missed. That would free only the names of refused blocks and of reads.
The rest needs a rule by which a source's later boot spends its earlier ones' claims.

## A crowd that says the same waits

A model later tried to bound the hazards of thousands of sources at intake. Once all sources but the largest had a part of a fact's room, a report of the value that the fact already showed was told to retry, unless it was among its source's first.
Piles were also counted one at a time. The test was 4,000 sources with 128 closures each, on one fact and a store of 256 MiB.

| | Claims saved | Peak, MiB | After a restart |
| --- | --- | --- | --- |
| As it is | 149,000 to 181,000 | 501 to 677 | 550 to 609 |
| Three variants, one run each | 63,000 to 84,000 | 345 to 396 | 285 to 330 |

A lower threshold saved no fewer, probably because reports go on being taken while a count is under way. It also had busy facts counted twice as often as `TestAPileIsSeldomCountedAndNeverMissed` allows. It was not kept.
The next thing to try is to hold a fact's reports while it is being counted.
