# An import speaks for its feed

The comparison with one last word, described here, gave false all-clears. [The newest list wins](newest-list-wins.md) has what replaced it.

## The problem

In 0.1.0 an import compared a file with what the same *source* had last said, fact by fact. FEMA's two lists of Hurricane
Ian's shelters (198, then 239, of which 3 had closed) showed what that misses:

| What was done | What the picture showed |
| --- | --- |
| The night shift loaded the second list | The three closed shelters stayed open |
| The first list was loaded after the second | They opened |
| A one-row list of another state was loaded | All 239 closed |
| Bridge surveys of 2019 and 2020 were loaded in order | The second was dated today, and outweighed this morning's closure |
| A list still said closed, an hour after a passer-by said open | Open: the list had nothing new to say |

## Ordering a body's bulletins without changing their times

Only stamps ordered bulletins. Two lists five minutes apart, each good to 15 minutes, overlap, so every change would contest
the value before it. 0.1.0 escaped that by dating the change by its import. The first four options were weighed on paper.

| Option | Why not |
| --- | --- |
| Keep both, and let them contest | Honest, but every polled feed fills the queue with conflicts whose answer is known. |
| Date the change by the import, as before | Off by the file's age: seven years, for the survey. |
| Stamp it just after the one that it replaces | Off by up to twice the accuracy, and towards "later". With dates alone that is a day, which is enough for "open" to answer a crew's "closed". |
| Tell the old bulletin again with an earlier stamp, so that the new one follows it | No verdict would rest on the false stamp, but it would be in the record, and each change would take two reports. |
| **Let the body's own numbering order its bulletins where stamps do not** | Chosen. It took one more step in the rule. |

0.1.0 already put the stated time in a bulletin's name, so its stored bulletins have editions. It is also the only option
that orders two editions which two networks loaded during a cut. A load "as of now" gets no edition: its time would be a
network's wall clock, which must order nothing across networks, and its stamp is tight anyway.

## Whose word to compare with

The network now answers with the body's newest bulletin, whoever told it. Three things shaped that.

- **A lesser source must not silence a feed.** If any teller counted, a public line could tell one bulletin with a late time
  and make every real list look old. Only tellers of the loader's class or higher count as the feed's word. Things that only
  lesser ones told can still go.
- **A source may not read the picture.** It learns the body's bulletins, but of other witnesses only that one has disagreed.
- **Own lists stay apart.** We considered sharing a `self` feed among the sources of one authority. Two depots that use one
  mapping for different lists would then close each other's things. But kept wholly apart, the night shift left open what the
  day shift had reported. A snapshot now answers its colleagues' reports if the two lists have a tenth in common.

## What is restated

An unchanged row is said again once another witness has disagreed, and then not until one does so again. Three things are
not restated, each because it would make a false all-clear or a loop:

- A row with a time of its own. "Inspected 2020: open" is not news of today.
- That a thing has gone. A road that left the closure list last month would be declared open at each poll after a crew closed it.
- An answer to a ruling. It would reopen the ruling, and the next ruling would prompt the next restatement.

## Judging a snapshot as a whole

Lateness and likeness are properties of the file, not of a row, so a snapshot is surveyed before it is sent. A late one is
dropped whole: fact by fact, Tuesday's "full" would still overwrite an "open" that Monday said and Wednesday confirmed.

The newest snapshot is known only from the reports that it caused. A marker report at each load would also cover one that
changed nothing, but a poll every minute would then add 1,440 reports a day to say nothing. We first left that gap, and then
closed it another way: see [bugs/quiet-snapshot-left-no-trace.md](bugs/quiet-snapshot-left-no-trace.md).

The thresholds for another list (three things, a tenth in common) and for a halved one (ten things) are judgement, not
measurement. Between FEMA's two lists, 195 of 198 things stayed. Lists of one or two closures turn over whole as a matter
of course, and refusing those would hold back the new closure.

The survey costs nothing that we could measure in the two common cases: a first load has nothing to compare with, and an
unchanged file stops after the survey. A million rows, on six shared cores, two runs each, in seconds:

| | 0.1.0, first | Now | 0.1.0, again | Now |
| --- | --- | --- | --- | --- |
| Own list | 13.7, 11.1 | 12.0, 10.9 | 7.7, 5.6 | 5.5, 6.0 |
| Outside snapshot | 14.5, 12.6 | 11.9, 14.7 | 6.5, 6.1 | 5.7, 6.2 |

## A wrong turn

We first widened stamps in the importer, to cover both its own clock and the network's. The store now does that for every
sender that states an accuracy, and doing it twice would only blur them, so the importer sends its readings as they are.
