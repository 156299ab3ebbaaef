# Reading a busy fact under linked ids

## The problem

A read of a linked id decoded every fact of each id in its group, copied the wanted one twice, and judged all its claims. A thing alone has long had [cold maps](cold-claims.md) for that.
No drill showed it. With `--linked`, the drill's traffic went to ids that no network had, so every read was a 404. It was found by reading the code, once that fault was known.

The busiest things have the most claims and the most readers. The untidy storm's busiest fact has 62,000 claims, of which 8,400 are live when it has one id. Judging those is the least that a read can cost with today's rule.

## Options

| Option | Why it won or lost |
| --- | --- |
| Keep the answer until a label changes | Not built. The busiest things get five writes for each read. |
| Answer from the rows that lists use | Not built. They have no inputs, and a round that brings them up to date takes seconds. |
| Cold maps of the whole group, at its host | Not built. Each write would have to be copied to the host before a read, with its whole fact. |
| Share one judgement among readers who wait | Not built. It bounds the cores, and leaves each read at a tenth of a second or more. |
| **Each id uses its own maps, and sends its live claims with the sums of the rest** | Chosen. Nothing new is stored. |

## Why maps that were made apart hold together

To one id's maps, another id's claims are new claims that no map knows of. Those must revive whatever they are tied to.

| The other id's claim | What is done |
| --- | --- |
| A telling | Step 4 takes all ids' tellings together, so none is left out. |
| A live claim of the same network, or a repeat that names that network | The reader sends its ties, and asks again. After three rounds it asks for everything. |
| A skippable claim of the same network | Nothing would show a tie. So an id uses only the maps of the network that has most of the fact, and if two choose the same one, all is read. |
| Any other | It has no tie, as with another network's under one id. |

What the skippable claims need of the live ones is checked on the joint verdict. A group with a twin, a part, a former link, a summary or a home-only report is read whole, as before.
A member also needs to know who has reported on its other facts, and whether they are heavy. That is found once for each large entry, and kept with the run's pages.

`TestLinkedIDsAreJudgedAlikeWithoutTheirSkippableClaims` compares each answer with that of judging all, after each arrival. It passed on 1,000 seeds as first written, and fails within 11 without the ties of repeats, the tellings or the joint check.
It did not notice the loss of the two rules for one network, which matter only if a source gives one number two values under two ids. That has a test of its own.

## What it gains

    go test ./internal/storage/picture -run '^$' -bench BusiestLinked/field -cpu 1

These are single runs on a busy machine, so only the claims and bytes are exact.

| Reports in each network | Claims judged: before; after | MB allocated | ms |
| --- | --- | --- | --- |
| 14,700 | 1,575; 269 | 0.7; 0.4 | 13; 5 |
| 147,000 | 11,611; 1,456 | 4.2; 1.1 | 148; 17 |
| 1,470,000 | 62,531; 9,729 | 28; 4.2 | 620; 34 |

The profile of what was left had three more things, which were changed afterwards.

| Share of judging | Cause | Change |
| --- | --- | --- |
| 32% | The search for repeats' originals sifted tellers by three bits of a hash, so on a busy fact it hashed the names of all. | A teller's standing keeps 32 bits, and the sieve grows with the repeats. |
| 13% | Pooling built three levels of maps for every telling. | It first looks whether any network has told under two ids, or has withdrawn. |
| 10% | The bulletins were put in order for each read. | A group uses the precedent of one of its ids, if that is in the reader's own store. |

## Sharing and turns

That was not enough. In [the full real storm](the-real-storm-on-many-machines.md), reads took 1,280 of three stores' 4,600 core-seconds, and nothing bounded their cores or their memory.

| Option | Why it won or lost |
| --- | --- |
| Hold one turn for the whole read | Not built. The read waits for two barriers, and the turn would rest for that time too. It would also not bound a replica that serves other stores' reads. |
| Share every read of a thing | Not built. Every read would wait behind one that is stuck, to spare a few. |
| Remember which questions were large | Not built. It spares a barrier, but the first burst on each has no bound. |
| **A member says that it is large, and the read is made again for all who wait** | Chosen. It is what a thing alone does, and both now use package `coalesce`. A turn is taken where claims are fetched, and another where they are judged. |

A store works on one answer to a question at a time, and those who ask meanwhile get the next. Each reader's token is still checked after the barrier.
`TestReadsOfABusyLinkedFactUnderFaults` passed on 40 seeds. As first written it did not notice when late readers were given the running answer, since work takes no simulated time. It now holds a store's turns at random, and one seed of six noticed.

### How it was measured

A small drill has no facts like the full storm's. Its sizes follow one power law, so a storm of only 60 things, at `--scale 0.06`, has the full storm's busiest 60 at about two fifths of their size.
That needs `fullThings` changed in the drill. Those things get 16% of the traffic, so it ran with `--workload field --linked 1 --link fibre --step 1h --writes 780 --reads 160 --seed 71101`, from one snapshot.
All six stores shared six cores of a machine that was very busy. The builds took turns, and every check passed.

| | Before (`ef412895`) | Sharing and turns (`b470dec6`) |
| --- | --- | --- |
| The merge | 39.4, 57.5, 64.3 s | 35.8, 36.0, 32.3 s |
| The stores' core-seconds | 196, 258, 290 | 168, 164, 150 |
| Of those, reads | 81, 117, 132 | 59, 61, 50 |
| 99% of reads | 6.1, 28.8, 22.5 s | 6.9, 6.2, 7.5 s |
| Reads that failed | 0, 348, 55 | 0, 0, 0 |

An earlier pair took 59.8 and 43.9 s. With four times the reads, in one run each, the import took 35.2 and 16.3 s and the merge 77.6 and 55.5 s. The median read then waited 32 and 22 s, since those cores could not serve so many.

Sharing bounds the cost, and does little to lower it. At the drill's rate a store is asked for the busiest fact eight times a second, and most of the cost is in the hundreds of facts that are read less often.

## Then the first page

An id cannot know which of its skippable inputs the joint page will want, so it sent its first hundred. To find those it decoded and sorted over a thousand claims, which was a tenth of all reading in that drill.
A busy fact now keeps the list, with the count and the sum of the hashes of its skippable inputs, and makes it again only when those change. It counts 38 KB against the busy facts' memory.

| Reports in each network | ms a read, before | After | KB allocated: before; after |
| --- | --- | --- | --- |
| 14,700 | 0.92, 0.96, 1.00 | 0.46, 0.56, 0.59 | 367; 195 |
| 147,000 | 2.54, 2.59, 2.73 | 1.73, 1.81, 1.88 | 831; 452 |

That is the benchmark above, whose fact has no writes, so it is the best case. In one run of the drill, listing fell to about 3% of reading.

I had guessed that reads were often asked again for ties, or fell back to the whole fact. Of 12,737 in one run, none was asked again for ties, and 6 fell back.

## What is left

Over two fifths of a read is the rule, on live claims of which about half name a bulletin or an original. Its largest parts are steps 1 to 3, the order of the bulletins, and the ids of the counted claims, which an old ruling may name. A fact that a ruling settles is judged twice.
Reads that differ in their pages share nothing, and each holds its claims while it waits for a turn. None of this has been run at full size.
