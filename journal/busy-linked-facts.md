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

## What is left

Reads of linked ids do not take turns on the cores, as those of a thing alone do. A list still judges a group whole, each time that it has been written to.
