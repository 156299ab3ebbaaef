# Doubts: a record that only adds caution

## The problem

A sender that was unsure could only count a value or drop it. So the importer and the store looked at what was held, and bent a stamp until the story in hand
came out right. A report that came later, or was home-only, then came out wrong. Of 35 known bugs that lost data or gave a wrong answer, 17 were of lists, sheets and
devices, and about 20 of the last 48 bugs found had been caused by a fix.

An earlier study stamped a row that changed under its old time in four ways, beside two other reports, in 432,000 combinations:

| The row is stamped | Wrong and unqueued | Less cautious than by its own time | Queued |
| --- | --- | --- | --- |
| At its time | 67,445 | 0 | 11% |
| At its list's | 41,925 | 42,439 | 16% |
| From one to the other | 638 | 12,664 | 34% |
| At its time, with a doubt | 0 | 0 | 51% |

## Options

**A doubt as a flagged report, inside the hearing.** That was the study's seven-line trial. Added to 206,250 random facts, it made one less cautious, took ten out of the
queue, and took the value from 749 hearsay facts. Each had another cause, and each would have needed a clause.

**A last step, after the verdict (chosen).** Steps 3 to 9 read no doubt. The doubts can then raise the value's caution or add a reason, and nothing else, so the promise holds by
construction. `TestADoubtOnlyAddsCaution` and its twins for summaries and weights passed on their first run. All the failures that followed were in the ways a doubt is named and pruned.

**Its own lineage, or a report with a mark.** About sixty places outside the rule ask whether a claim is first-hand, and each would have had to ask again. With a lineage of its own,
code that does not know doubts passes over them, as the previous release does, which queues a confidence of 101 as unreadable.

**A boot of its own** was the study's advice. The lineage already keeps the streams apart, and in the teller's own boot a higher number says plainly that the teller has spoken since.

## Warnings are confirmed by doubts too

The plan was to confirm a warning with weight, as before, and other values with doubts. That breaks "a ruling covers a listing's confirmations". A weighted confirmation supersedes the
one before it, so the id that the ruling names is pruned ten minutes later. In an own feed it supersedes the first listing too, and the bit that could mark it is part of a hash in stored records.

With doubts alone, the listing stays because it is of another stream. A doubt goes by its listing's id, so a ruling needs no new field and the importer never reads rulings.
The cost: a closure that a list still confirms, after a crew's "open", is contested where it was settled as closed. A partner on the previous release shows the crew's "open" there, queued as unreadable.

Other ways to cover confirmations that were weighed:

| Way | Why not |
| --- | --- |
| Name doubts by likeness, with no end | It also covers the same value after it has been lifted and has come back. |
| Each confirmation cites its listing's id | 16 random bytes for each of 8.6 million confirmations in a large cut is 138 MB. |
| Keep a cold listing live while it is confirmed | A doubt would then change the live set, and with over four eras the verdict. |

## What was wrong at first

- **Pruning by number alone.** A later doubt of another value superseded an earlier one, which made a doubt end something. Only doubts of one value supersede each other, and only if neither bound is the earlier.
- **Patches of summaries** gave each entry its own id, so a ruling lost its hold on a confirmation after a patch. The property of rows found it at seed 1269.
- **Earlier treaties.** A doubt that was fresh only under an earlier treaty was not flagged, so no ruling could clear its fact (seed 480).
- **A witness's most cautious value keeps its whole vote.** That is what keeps an old sheet from halving its loader's newer report. Alone, it also settled one witness's two unordered values, 5,000 against 2,500,
  where they had been contested. The model of devices found that. The whole vote now counts against a leader, and only an even share counts for it.
- **A null doubt** only queued a clear value, which stayed `settled`. A blank row of a list that may be older now contests it.

## What it cost, and what shows that it works

`TestListsAndOtherWitnessesGiveNoWrongAnswerOutsideTheQueue` was written apart from the importer. Each story is a feed with up to four loaders on two networks, late lists, crews and
edited exports, through nine watches in which the link comes and goes. An answer outside the queue is wrong if a more cautious word may be the latest.

| Importer | Stories | Wrong | Answers queued |
| --- | --- | --- | --- |
| As in `1d8e3fed` | 100 | 5 | 1 to 1.5% in two of its four runs |
| With doubts, first version | about 200 | 1: in a cut, an older list's "full" beat a closure | |
| Final (`-first-season 1000 -seasons 80`) | 2,000 | 0 | 2.9% |

The model accepts a value that is more cautious than every witness's, and has no limits or rulings. A reader who had written none of it found two holes in its oracle, and a
ruling's end that a replaced test had stopped checking: an untimed list from before that end left the fact open.

With all the changes to the rule, on 300,000 status facts of the storm (`-storm.scale 0.05`, the same seeds), 11.86% are queued against 11.84%. Settled but wrong stays at 2.57%, and false all-clears at 0.287%.

A fifth of the storm (seed 71801) on `fibre` under traffic, from a snapshot, in turn with `1d8e3fed` on 32 idle cores, merged in 5.96, 5.61 and 5.78 s against 6.16, 5.80 and 6.54.
The ranges overlap, so that shows no cost and claims no gain.
