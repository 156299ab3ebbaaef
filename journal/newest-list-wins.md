# The newest list wins

The order of lists is still as described here. [Doubts](lists-and-doubts.md) have since replaced saying values again, and undoing a slow import.

## The problem

A model acting as tester found over thirty ways in which `entente import` left "open" or "has room" against the newest list. Its
random runs of lists ended in a false all-clear 19 times in 296. Earlier fixes had been made one at a time, and had given the importer
a verdict rule of its own. There were three causes:

- The importer compared with one recalled word, while the verdict counted several.
- One time was both a row's age and its list's place in line.
- A list that changed nothing left nothing in the record.

## Options

Only the last was built. The others were weighed on paper, against the tester's cases.

| Option | Why not |
| --- | --- |
| Keep the rule, and send every hazard and every "gone" again in each list | A report for each closed thing at each poll, and still no withdrawal between shifts or ranks. |
| An edition fact for each feed, which the verdict reads | A verdict reads one fact, so editions would have to be in the policy. Each poll would change its version. The fact would also be in every export. |
| Own lists as bulletins | One step would order both kinds, but nothing could end a colleague's stored first-hand report, and bulletins are never pruned. |
| The list's time in the seq | It needs 19 digits, which spreadsheets round, and half of the row's hash. |
| **The verdict orders a feed by its own numbering, and the importer orders lists** | Chosen. |

## What was built

- **In the verdict** a feed is a witness. An own feed's reports are ordered by a revision that all shifts share, and an outside feed's by an edition
  with the feed's name in it, which two networks can give without meeting. Stamps order neither, so a row keeps its true age.
- **The store** runs the verdict on each of the feed's facts and returns the claims that stand, at home and without home-only claims.
- **Each report cites its list.** A snapshot's last report says that it is whole. A list that changes nothing withdraws a repeat that was never made:
  that has no weight, makes no entry and no new fact, and the next one supersedes it.
- **Where order is unknown,** the treaty's order of caution decides what is sent, and the import fails if it held anything back.
- **Each import looks again after it has saved,** so of two that overlap, one sees the other.

A new boot tells listings from what earlier releases imported, whose revisions were counted for each source and cannot be compared.

## Results

All the tester's cases of these causes pass, but for the cut that is described below. The model, with all its habits, gave no false all-clear in 2,000 runs
(`go test ./internal/importer -run RandomLists -seeds 2000 -first-seed 1000 -timeout 0`). 70 runs of lists in order that began on commit 46fe55e, and ended after
an upgrade of stores and importer, gave the newest list's values. 70 that began on release 0.1.0 gave no false all-clear.

An unchanged outside snapshot of 20,000 rows and 40,000 facts, with a later time, into three stores. Four loads each, on 32 cores with a load average of about 160, so the wall times say little:

| | Wall | Importer's CPU | All nodes' CPU | Observations added |
| --- | --- | --- | --- | --- |
| Commit 46fe55e | 0.8 to 1.6 s | 0.4 to 0.6 s | 0.3 to 0.5 s | 0 |
| Now | 1.6 to 2.5 s | 1.3 to 1.6 s | 1.5 to 2.9 s | 1 |

That is about 5% of one core for a poll each minute. It compares twice, judges each fact, and reads JSON where it read rows. The first load took 4.4 s against 2.2 s.
A million rows (`BenchmarkImport`, once, on the same busy machine) took 31 s, and 7 s again. They had taken 11 to 15 s and 6 s on six
quieter cores, with 211 MB in the importer and 470 MB in each store's heap. Memory was not measured again.

Other costs: the verdict rule's version; a report by hand no longer replaces its author's list; a lower class that changes a row takes the place of a higher one's claim, at its own weight;
and in a feed with `missing = "unchanged"`, an older file opens nothing even where no newer one named the thing.

## Lists in a cut

During a cut, one side loads Wednesday's list, which confirms a closure, and the other Tuesday's, which opens it. No import runs at the merge, and no verdict on one fact
can know of a list that said nothing there.

| Option | Why not |
| --- | --- |
| Restate each warning in each list | Tried. The confirmed closure held, but a thing that only the older list names stayed open, and eight tests failed on the added reports. |
| Let no list open anything in a cut | A storm is when shelters open. |
| Have a store end those claims after a merge | It would speak in a loader's name, and the wrong answer would show until it had. |
| Cast a doubt at read time, as for twins | The fact would stay settled as open. |
| **Put in the policy the times in which both sides loaded a feed apart** | Chosen. |

A store signs a statement when it takes a list and does not hear a partner. Statements cross ahead of summaries and records, and are already in backups and evidence bundles.
Only two that overlap reach the policy, so a feed that one side loads costs nothing. A statement reaches 90 minutes past its list, and later a further quarter of the time so far:
a poll each minute for 36 hours takes under 25, where one for each list would spend the budget in ten cuts. The first list after the cut ends the spell.

A list that is saved in a partner's hearing is [followed until it has crossed](bugs/list-saved-as-the-link-failed.md).
An import that dies just as its delayed batch lands leaves its openings until the next list.

## Wrong guesses

- The model was to be tried on the design first. It drives real programs, so it could only be run once the design was built. The paper cases stood in for it.
- Two listings of one revision first both stood. A property test showed that a device's clock then decided a weight, through step 1. An outnumbered listing is now replaced.

## Warnings are said again

A closure that lists only confirmed kept its first age, and lost to any later all-clear until the next list. The options were weighed on paper, and the last was built and run against the model.

| Option | Why not |
| --- | --- |
| Put each feed's newest time in the policy | Each poll would change its version, and judge every fact again. |
| Let a listed warning hold until its feed ends it | A survey of 2019 would hold against today's crew. |
| Say every value again | An observation for each cell and window, and a stale "open" would always be fresh. |
| Say each warning again in each list | Ten times the observations at a poll a minute, for the same verdicts. |
| **Say a warning again once it is older than the treaty's `window`** | Chosen. Only a report that is later by more than the window answers a hazard, so none from before the list can. |

Bulletins stood for good, so a fact would have gained 144 inputs a day. A bit of the seq now marks a confirmation, which the next supersedes. The first report of each value stays,
since an overlap needs what the feed said before the cut. A fact thus holds one claim for each change, and one for each loader, value and era.

The overlaps stay. They alone speak for a thing that only the older list names, for one that has gone, for a row with its own time, and for numbers.

A link that fails and returns between two polls takes two statements, of 800 bytes together, until [half of the share is spent](bugs/breaks-spent-the-lists-statements.md).

The model failed on 1 of 2,000 new seeds (from 70000), for [an older cause](bugs/refused-list-opened-a-row.md). With that mended, it failed on none of 2,000 more (from 90000). It has no cuts and no other witnesses.

An unchanged outside snapshot of 20,000 rows and 40,000 facts, a quarter of them warnings, on 32 cores with a load average of about 150:

| | Wall | Importer's CPU | Observations added |
| --- | --- | --- | --- |
| First load | 2.4 s | 1.6 s | 40,000 |
| A minute later (four loads, two of them after the twenty below) | 1.3 to 1.9 s | 1.7 to 1.9 s | 1 |
| Over a window later (twenty loads) | 1.9 to 3.8 s | 2.4 to 3.0 s | 10,000 |

Polled each minute under a window of ten, that list adds 1.3 million observations a day to the logs and the link, where it added 1,440. Twelve such loads took 148 bytes an observation of the partner's account at a store, measured at once. At that rate 64 GiB last for about a year, and accounts are never freed.
To say a warning less often would let a late all-clear show until the next poll, so it was left. And a junior's list
confirms an own feed's warning at the junior's class.

Still wrong: a number that is no warning keeps its age, so a larger one that is older than the list and comes late shows until the next list. Saying it again was built, for a number that is the one shown, and was not kept.
It mended the case, but an unchanged list then added an observation for nearly every row and window, which broke the check that it adds one. It also made each stale count of beds fresh enough to answer a hazard that its loader may not see.

## Two imports of one change

Two files of one list that are sent at once save a change twice, and it weighs as one. The reports differ only in the file and row that they cite. A look at the store before saving was built: a listing that differed from a held one only there took its `cites`, and so its id.
That mended an import whose batch is delayed, but two that began together still made twins in 10 of 30 runs, against 30 of 30. It was not kept, since it also rewrites a lineage that its sender gave, for a fault that changes no verdict.
An id that leaves out `cites` would have two nodes show different lineage for one observation. A lock on the feed would stop imports with its holder.
