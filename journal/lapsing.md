# Letting old claims lapse

**Problem.** The picture kept every claim that its own session had not superseded. After 243 storms a fact had 9 times (reference) to 12 times (`field`) the claims that it had after 20, and judging grew with them. A relay that told a bulletin a minute was in the end refused for good.

Three things must hold. A store must be able to drop claims as they come, in any order, and end with the digest of one that is rebuilt. Dropping must read no policy, or a revocation would need the logs. And no fact may become less cautious in silence.
No exact rule can be bounded: if every later report is withdrawn, any old one stands again. So something must remember that there was more, and queue the fact.

## What is remembered

| Option | Result |
| --- | --- |
| Keep each level's newest claim of each value | An earlier trial. The kept claim can be superseded later, by which time the runner-up is gone, so the order of arrival changed 73 of 300 facts. |
| Remember nothing, and queue whenever three sources' reports do not stand | On paper. It queues young facts too. And on an attribute that takes any value, it cannot tell an old "down" from an old "muddy", so all of those are queued for ever. |
| One follower, and the newest lapsed claim of each value | On paper. It has exact times, but must keep a superseded claim for each week, which makes a steady meter's one claim eight. One mistaken report would also cost a quiet fact its past. |
| A separate table of values and first days | An earlier trial, round the judge. In the product it needs a new kind of entry in runs, rows, linked ids and evidence, and no ruling could name it. |
| **Keep one real report of each value's first week, even if it is superseded** | Chosen. It is a minimum, so order cannot matter, and it goes wherever claims go. Taking the *newest* of that week means that it is seldom an extra claim. |

The same trick removed the trial's narrowing of step 1, which would have changed the inputs of young facts. The judge supersedes as before. Only the store keeps a few superseded claims, which are no inputs.
The judge applies step 0 itself, so layers that have not been merged give the same answer as those that have.

A marker of reports is timed by its followers, and not by itself. The trial took four weeks of labels for four weeks. A label that is set forward would then have cut a long window to six hours, so labels between eras now count only for as much as the crossings bear out.
Weeks replaced days, so that cold maps, which are void once more claims could lapse, last a week.

## The trial's three wrong cases

| Case | Mend |
| --- | --- |
| A name that is retold after a month looks new | A telling lapses only behind a later name of its series, and the latest lapsed name is kept. An old name then has no earliest, and one that nothing ends puts its series in doubt. Names in no series cannot be known again, so they never lapse. |
| A revoked teller makes a hazard lapse | The marker stays in doubt until a bulletin that step 4.3 would accept has ended it. |
| A source changes level, and its withdrawal lapses | A witness's newest withdrawal never lapses. Enrolment refuses a second level for a name, so this needs a loss or a race. A *report* at the new level still lapses, and leaves the older one [suspect](#a-source-with-two-levels). |

`TestNoFactIsLessCautiousForLapsingAndInNoQueue` tells facts over months, with restarts, labels up to 50 days wrong, revocations, treaties, withdrawals, rulings and retries. A third of its tellings are of old names.
The first version failed 8 of 100,000 seeds. One was the test's fault, whose rulings named only what lapsing showed. The rest were old names told again, which reordered an issuer's last words in ways that no marker could follow.
I first queued only fresh tellings of old names, which left 3. Calling the whole series disordered left none.
With linked ids one more seed failed. A marker that was long overtaken would still, as a last word, have flagged a bulletin that then held at its teller's class.

**A wrong guess.** I meant to have no cap on remembered values, thinking that a distinct text cost one claim before too. But a source that says a new text each time had one claim in all, and an old test caught it keeping a thousand.
So a group remembers 16, and one more marker stands for any other. They are the shortest, and not the oldest, since a value's rank must not change with what arrives.

Texts of over 256 bytes are not remembered at all. They were at first, and a linked id then stayed too heavy to join after short values had replaced its long ones.
Linked ids also read an id's tellings, to tell whether to take them apart. That read lapsed ones while a store still had them, so replicas could differ. It now passes over them, and a told withdrawal keeps a marker.

## A source with two levels

A source says x at one level, and then y at another. Three sources of y's level follow it, and none of x's follows x. When y lapses, x stands again.
It was first filed as merely cautious. A non-author then showed a false all-clear: if x is a senior's "open" and y takes it back, x returns and ends a third person's closure, in no queue.

A store that holds y and its followers, but not x, has the bytes of the commonest harmless story. That is no rare order: after a loss x is only at a partner, and each layer of a picture is pruned by itself.
Once y is gone, x has the bytes of a report that nobody has answered. So a remedy keeps y for every witness, reads the logs again, or queues the harmless story too.

The figures are for 100 things after 243 storms, on one seed. Before, the reference had 26 of 200 facts in the queue and kept 36,871 claims, and `field` had 176 of 300 and kept 103,979.

| Option | More facts queued; claims kept | Result |
| --- | --- | --- |
| Keep each witness's newest report | 0; 142,246, and 0; 205,503 (counted, not built) | It is exact, but the reference then keeps as much as with no lapsing, and goes on growing. |
| **Call x suspect, and queue the fact if it could be more cautious without x** | 15; 36,871, and 17; 103,979 | Chosen. A store drops just what it did, so order still cannot matter, and no format changes. |
| The same, and lapse nothing until 16 sources of its level have reported since | 8; 49,375, and 4; 125,684 | A third more claims for half the needless queue. [The patch](experiments/lapse-behind-a-crowd.patch). |
| The same, with 32 | 2; 68,719, and 0; 151,262 | It gives up much of what lapsing gained. |
| Let no report replace one of another level | On paper | Nothing would flip, but from the first day a demoted crew could not take back its own "open". |
| Sign a document for each name that has two levels | On paper | It would queue nothing needlessly. But after a loss no store may ever see both enrolments, so every store would have to watch all its tellers. |

Of the reference's 15, 11 are numbers: an old, tighter limit of a higher level, nearly all on `load_amps`. Such a limit holds if its witness's next report may have been the earlier, and that one may have lapsed. They are not ranked as hazards.
A closure that returns still contests its fact. Both are `old-report-may-have-been-replaced`.

**The property had missed it.** It changed a source's level in a third of its stories and passed 50,000 seeds, since it seldom let one level fall silent while another went on for months.
`handOver` tells just that, with old imports and late ends, by which a report can outlast its replacement at one level too. It failed 7 of its first 10,000 seeds. Larger runs then showed two more causes, which are mended.

- A lapsed report with no weight had reopened a ruling, and its marker did not count (about 1 seed in 15,000).
- A lapsed telling, as a last word, had kept a graver bulletin in sight, or had taken an old name's fresh weight away (2 of 120,000 of the older stories).

In `handOver`'s stories, "its own witness's later word" covers two more things than in the others. One is a closure that its own witness has replaced, and that a less sure report, now lapsed, had made stand again (step 3.5).
The other is a later word with no earliest, whose vote a lapsed report had split. Together they were about 1 seed in 9,000. The stories have no stamp without a latest, which no store makes; with those, 1 of 20,000 failed by a split vote.

**At full size.** Seeds from 1,000,000 found a fault in the second of those mends: no ruling could answer the counted claims that it queued. With that mended, seeds from 2,000,000 passed: 25,000 of each kind of story against the verdict with no lapsing,
and 10,000 of each for any order of arrival, linked ids and the drill's model.

`TestStoresThatDropLapsedClaimsHaveThePictureOfOneThatIsRebuilt` had run 30 seeds, and failed the 4,077th of a larger run. A marker made a repeat an echo, which a cold map then left out. An older report took the marker's place,
so the repeat was no echo, but was not judged again. A claim that is tied to a marker is no longer skippable.

**The simulation** had been eased. Its random reports could rightly close a bridge that the story expected to be open, so they were moved to roads that lasted one round, where none could lapse.
They are now on two more bridges with the same story, and on two things that last. Every store's verdicts are compared with those that its whole history gives, and a read may lack a report only if enough others truly came four weeks later.

## Figures

Claims that a store keeps, for 100 things with 3,000 observations a storm in each network, and 4,000 sources. One seed.

| Storms | 1 | 20 | 61 | 122 | 243 |
| --- | --- | --- | --- | --- | --- |
| Reference, before | 2,511 | 15,518 | 40,751 | 76,059 | 140,984 |
| Reference | 2,788 | 18,027 | 24,541 | 29,045 | 36,871 |
| `field`, before | 4,165 | 62,178 | 184,687 | 365,842 | 723,234 |
| `field` | 4,338 | 64,816 | 81,626 | 90,676 | 103,981 |

The same facts showed hazards at every point. After 243 storms, and before any report was suspect, the queue had 26 facts of 200 either way, and 176 of 300 on `field` against 174.

**Cost.** A young picture has 4% to 16% more claims. Finding which superseded ones to keep took about 14% of building a run, by one profile on a busy machine, and takes 8% now that one look at the fact mostly tells.
 What still grows is bulletins named like `urn:bulletin:8127-41`, whose last number is no serial: they are 39% of the reference's claims after a year. So do rulings and withdrawals.

### Against the aims

`BenchmarkYear` is one partition's picture in memory, with no stores or link. A merge is the mean of the last nine. These are single runs on a busy machine, in processor time and bytes.

| Reference; `field` | 20 storms | 61 | 243 | 243 against 61; the aim was 1.3 |
| --- | --- | --- | --- | --- |
| A merge's judging, ms | 8.8; 39 | 21; 181 | 52; 263 | 2.5; 1.4 |
| A new treaty, ms | 15; 90 | 28; 207 | 59; 276 | 2.1; 1.3 |
| Layers, kB | 302; 1,905 | 437; 2,983 | 754; 5,527 | 1.7; 1.9 |
| Heap, kB | 1,692; 4,470 | 1,308; 6,687 | 2,309; 22,877 | 1.8; 3.4 |

**Only a new treaty on `field` is about at its aim.** The 243rd storm's judging is 6 and 7 times the 20th's, where the aim was 2. Three things stand in the way.

- Once claims lapse, a merge costs nearly as much as a new treaty, so the cold maps spare it little, though making them was 41% of the year on `field`. Why was not traced. They are void once more claims ripen, which is each week.
- Finding fates was 27% of that year. `mayLapse` alone was 17%, nearly all in reading the boot's name for `import:`. A mark on the teller would save that.
- Places, and the reference's bulletins, do not lapse. The layers grow faster than the claims on `field`, which has places.

## Left open

- A row shows its markers of tellings only by their followers, since release 0.4.0 calls any new mark on a telling malformed. If the only follower is a retry that was stamped in the next week, the row carries that copy, and the fact can be queued needlessly until the records come. That was 2 of 40,000 seeds, and 1 in each of two later runs of 10,000 (`TestASummaryOfAnOldFactGivesItsVerdict`, seeds 1005072 and 2003942). It is `retried-bulletin-queues-an-old-fact-on-a-summary`.
- Places do not lapse.
- The comparison with no lapsing pools linked ids as lapsing does. So it cannot show an id's bulletins joining the other's because the name that told them apart has lapsed.
- The drill passed 40 storms of `field`, at `--scale 0.00002`. A whole year was not run through real stores.
