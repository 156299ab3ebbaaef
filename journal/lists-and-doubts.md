# A list reports once, and doubts the rest

## The problem

Twelve known wrong answers came from lists, and mending one had often bred the next. An importer that was unsure could only count a value or drop it. So it asked the store
how other witnesses stood, and then said a value again, gave a row its list's time, widened a stamp, or carried a value to another name, until the story in hand came out right.
A report that came later, or that the loader might not see, then came out wrong. The loader also learnt who disagreed with it.

## What was built

The importer reads only its issuer's lists. A value is reported once, at the time that the file gives. Everything else is a doubt, and the rule judges.

| Was | Is |
| --- | --- |
| Warnings said again with weight, other values when contradicted, and none for an hour after a ruling | Every untimed cell of a graded attribute is confirmed once a `window`, by a doubt |
| Three ways to redate a row that changed under its old time | The row keeps its time, with a doubt at the list's |
| A blank of a list that may be older lifts a limit, or is dropped | A null doubt, which contests the limit |
| Values follow their rows between names | They stand, and are doubted |
| Another loader's copy of an edition takes the same name | It is a list that cannot be ordered, like any other |
| A slow import puts back what it lifted | It gives notice first, and the newer list answers the notice |
| Each store keeps its uncrossed lists in a file | The private lane keeps them, and three replicas follow them |

## Options

**A row that changed under its old time.** An earlier study ran each on the rule, beside two other reports, in 432,000 combinations.

| The row is stamped | Wrong and unqueued, if either time is true | Queued |
| --- | --- | --- |
| At its own time | 67,445 | 11% |
| At its list's | 41,925 | 16% |
| From one to the other | 638 | 34% |
| **At its own, with a doubt at its list's** | 0 | 51% |

Nothing tells such a row from one that is new, since a blank row leaves no record, and a partner's list may not have crossed. So every row gets the doubt. The feed's first file was spared at first, for the sake of old surveys, but its rows change under their times like any others: a closure typed in yesterday lost, unqueued, to a crew's all-clear of the day before.
The price is that an old survey which joins a feed contests a crew's later word, unless its list is dated as old as it is. The all-clear gets none: at worst its fact stays too cautious. Nor does a row with a later time in a file that has no time, or each hourly log of a gauge would queue against the live one.

**Confirmations.** The plan was to keep a warning's weight. But a weighted one supersedes the report that a ruling named, and an own feed had no free bit to mark it with: stored reports have a hash there.
With doubts alone the first report stays, and a ruling covers what confirms it. A confirmed closure beside an older all-clear is now contested, where it was settled. A partner on the release before reads the doubt as
unreadable, so it shows that all-clear, queued.

**A blank against a limit, when neither is known to be later.** Each is the cautious one for some attribute: 3 t must not be lifted, and 40 beds must not stay free.

| Option | Why not |
| --- | --- |
| Withdraw, and doubt the limit | The importer would speak a value that is not in its file, perhaps a home-only one. A loader that is not credible would lift the limit. |
| Leave the limit, with a null doubt that only queues | Tried. Seed 36 of the model of lists showed a closed shelter with 40 beds, settled. |
| **The same, and a credible null doubt contests a clear value** | Chosen. |

**A blank over a hazard** leaves the hazard, with no doubt. A full shelter whose beds go blank is routine, and a list that nobody contradicts must queue nothing.

**Names that a mapping cannot give.** To doubt them all with null would queue every name of a partner's crosswalk, at each poll. So the importer looks up the row by its id, and a partner's value that agrees is left alone.

**An older import that dies as its reports land.** The newer list may have sent nothing on those facts, or never have heard of the thing.

| Option | Why not |
| --- | --- |
| Send each lifting first as a doubt | Each ordinary reopening would enter the queue for a moment, and fire webhooks. |
| Let a batch expire, and have the newer import wait for that | A batch on a slow link might never land, and every import would wait. |
| Have the store refuse a late batch | The newer list's trace is in another partition. |
| Have the newer list say all its rows again | It misses the things that only the older has. |
| **A weightless notice on each fact to be lifted, then a second look** | Chosen. Either the older import sees the newer list, or the newer sees the notice and outranks it. |

That costs one record for each lifting, and two more passes over a file that has any. A snapshot's first load lifts nearly every cell, as silence says that the thing has gone.

**Ids that move.** A known id on the place or name that another has left is refused. To doubt the facts would leave the closure drawn in the wrong place. A new id on a vacated place is only counted, since lists of road events have those all day.
The distances, 25 m and 1 km, are judgement.

**Ids that move, in a list with neither places nor names.** No importer can tell that from a change. Let the feed hold `A closed, B open`, and the next file say `A open, B closed`.
In one world the two things kept their ids, and one opened as the other closed. In another nothing changed, and they swapped ids. The files, the mapping and all that the network holds are the same bytes in both,
so any importer does the same in both. To refuse or queue would be to do so for every reopening in such a list, though nobody contradicts it.
What a file can show is that its ids are of the kind that exports give out afresh: they count its rows. Such a file is refused if it would lift any caution from a thing with no mark, and some other thing differs too, until the mapping says that the ids last.
To refuse only when the number of rows changes, or a lifted value turns up under another id, would spare some honest lists, but lets through a deletion beside an insertion.
The first build also refused a list that reopened bridges 1 to 20 and changed nothing else, which is how a storm ends. That is now taken, as release 0.2.0 took it: no caution turns up under another id. Twenty other bridges under the same numbers have the same bytes, and fall under the limit above.
That exception was later removed. Nor is it safe to take a list in which no number has gone and no warning is left: one that leaves out its closed bridge and adds an open one looks just so, and would open the closed one.

## What still looks beyond the feed

A ruling for a time ends only when a report shows that time to have passed, and a timed row is never confirmed. So the store says whether some ruling on the fact has passed its end, whatever it ruled, and the row is then reported again.
To confirm timed rows would hold a survey of 2019 against today's crew for good. Once a verdict can fall due by itself, this can go.

## Cost

The target was that a list of 40,000 cells, polled all through a cut of 36 hours, merges beside the storm on three `satellite` links within ten minutes. The storm alone takes 217 s.
At worst that list is polled just after each `window`: 215 times, for 8.6 million confirmations. An earlier study had measured 162 bytes for one, in a store's account just after saving. That would be 1.4 GB.
A doubt has no hash in its seq, no note and no place, and a backlog is packed by fact, so the link takes far less.

    go test ./internal/importer -run PolledThroughACut -v -timeout 0 -cells N -cut D

Three stores a side and three simulated `satellite` links shared four cores, of a machine whose load average was about 100. One shelter in fifty changed at each poll, and the bytes include those changes and TLS. Each size was run once.

| Cells | Cut | Confirmations | Bytes on the links | For each | Merge |
| --- | --- | --- | --- | --- | --- |
| 4,000 | 3 h | 67,072 | 0.41 MB | 6.1 | 5 s |
| 40,000 | 3 h | 670,939 | 6.1 MB | 9.2 | 10 s |
| 1,000 | 36 h | 212,142 | 3.0 MB | 14.1 | 8 s |

**The full size was not run to its end,** nor beside the storm: it had made about 50 of its polls after 18 minutes. If the longer list and the longer cut raise the cost independently, a confirmation takes about 21 bytes.
By that estimate it is 180 MB, or 97 s of the three links. At the second row's rate, all 8.6 million merge in about 130 s. Either sum with the storm is under six minutes, so the interval stays one `window`, with no setting.

The importer pays too. A poll that lifts anything goes through the file five times, where it went three. For 40,000 cells that took about 9 s of its processor on that machine.

`TestADayOfListsThatNobodyContradictsQueuesNothing` loads 24 hourly lists in each of eight kinds of feed, by five loaders on two networks, and checks both queues after each.

## Wrong guesses

- A partner's later edition was to end a doubt. But the rule spares a graver claim whose stamp is provably later, and a doubt at its list's time is later than the next list's row. Two of seven kinds of feed were queued within a day.
  The first cure, a withdrawal at the list's time before such a row, was undone by the row itself, as the rule asked only the newest listing. It now also asks the newest withdrawal, and the newest listing of the claim's own network.
  To send the row with no known age, as before, needs no rule, but takes the age from most rows of a feed that two networks load.
- The withdrawal was sent only if a partner's claim stood. One that an equal value had ended came back, so it is sent if a partner has ever spoken since the row's time.
- A notice was taken for answered once a later list had reported. In an own feed the two reports can have one revision, and then both stand. It now takes a higher revision.
- An import passed over its own notices. But they supersede its loader's earlier ones, so the older list's new shelters opened in 8 of 100 seeds of `TestAnOlderImportThatDiesAtAnyBatchOpensNothing`.
- An overlap hid only values that are no warning. The model with cuts found a partner's older "full" ending "closed", which nothing confirms once a thing has gone. It now hides whatever takes caution away.

## The full size

One run of `-run PolledThroughACut -cells 40000 -cut 36h` made 8,486,725 confirmations. They took 79 MB, or 9.3 bytes each with the changes, and merged in 51 s on `satellite`, on eight cores of a busy machine.
That was without the storm, whose history takes 217 s on that link by itself. The 215 polls took 34 minutes, or nearly 10 s each.
