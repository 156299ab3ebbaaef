# A second look at checks that their code's authors changed

Each was read by a model that had not written it, against what it asserted before.

| Change | As strict? | Done |
| --- | --- | --- |
| The simulation places a picture point in the era that it names | Yes | |
| The audit and the fault drill skip a picture point whose era is not the import point's | No. That is also so when there is no import point yet, as in a first merge. | The audit places it in its named era. The drill skips it only if the partner has had another era. |
| A summary's `replaced` input may be a repeat | Yes. It must still match a report that was made. | |
| A page of inputs that ends among the votes need not have them all | No. It excused any missing vote. | Every vote that is listed before the page's last must be there. |
| An answer that makes no claim still owes the storm | Not for a fact with over 100 inputs, which was excused whatever the cause. | The drill reads up to 10,000 inputs, and looks for the news. |
| The audit excuses a home-only mark beside any home-only withdrawal | No. The withdrawal might be sent later, or take back no place. | It must have been sent, and its source must have shared a location on that fact. |
| A list's later pages keep the first page's `total` | Exact, and documented, but nothing showed any more that a new count sees new facts. | That is asserted again. |
| A withdrawal, or in the simulation a repeat, may be kept at home | No. It was allowed even where the partner held what it took back, which is the fault that matters. | Not allowed if that had been saved as shareable. |
| The simulation under rule 2, and reports hidden by a rollback | Yes. A road's hazard is excused only by a report that was truly later, and hiding is asked for by the story. Streams' import points are now checked as well. | |
| A stream bears out its import point | Yes. It still fails when no store has reached the point, and must now also survive a new era. | |
| The audit sends `exact_names`, and compares a retry by id | Yes. Receipts gained stamps, which rightly differ, and names must still come back byte for byte. | |
| The follower's property masks repeats | No. From eight repeats it ignored the whole count of inputs. | It caps only the repeats. |
| A full link counts the summary's bytes | No. A summary fetched ten times would count ten times. | At most a byte a report counts. The real one is 0.89, or 0.3 points of the 80.5%. |

The cause of the home-only mark had only been inferred. `TestAWithdrawalKeptAtHomeCanMarkAnotherFactByItsPlace` now produces it: the withdrawal overtakes a located report of its source.

A third model then read the checks that the second had changed, and all that were changed while the merge was made faster.

| Change | As strict? | Done |
| --- | --- | --- |
| The drill's and the simulation's repeats and rulings say `shareable` | No. It hid repeats that never crossed, which this review missed. | Put back later. |
| The busy facts' property has richer histories, on 20 seeds in place of 30 | No | It has 30 again. |
| The swarms upload without regard to the stores; the pacer's share counts what arrives | Stricter | |
| The audit damages only regular files, and checks twins | Yes. The only other entry is a link to an empty folder. | |
| The model's bulletins and tied votes | They follow the page. The model shares the reading of a serial with the product. | |
| A script's low teller has bulletin 19 in place of 17 | Stricter: the number no longer speaks against it. | |
| The simulated transfers have the product's pool of connections, in place of three | Easier by 3 points of a link, though true to the product. `TestBacklogFillsALinkOfLongRoundTrips` failed 4 times in 16 with three, and 2 in 16 with the product's. | Kept. The slow runs had [another cause](bugs/jitter-taken-for-a-full-link.md), which the 3 points partly hid. With that mended, three connections give 79.6 to 81.6%, and fail once in 16. |
| Tests of gathering new reports, and of the oldest answer going first | Removed with what they tested. The second has a successor. | |

## Two flaky tests

`TestCrossingsAreFewAndPrompt` failed 9 times in 150. Its simulated cut stopped only new calls, so a crossing that began in the instant of the cut went through it,
36 hours later. The first mend waited 5 s before cutting, and still failed: 5 s is exactly the last member's turn to cross. The cut now loses calls under way, and 390 runs passed.

`TestDeploymentGuide` chose ports inside rows that other tests had reserved, and let them go before its nodes started. It now reserves a row like the rest.

## Before release 0.2.0

A model that had written none of these read each check that was known to be eased, skipped or flaky.

| Check | Finding |
| --- | --- |
| Test devices said `shareable` | Put back: none does. It had [hidden a bug](bugs/radioed-closure-never-crosses.md). |
| The fault drill on `field` | It was [right](bugs/checks-that-lacked-a-rule.md), and CI runs its seed. It lists only ten problems, but one fails it. |
| The audit passes a split vote | As strict in weight: the parts sum to one vote at most, and only beside a summary on a queued fact. |
| The audit lets a depth fade faster | It follows the rule's second promise, by true times, and only behind a counted depth that is greater and disagrees. |
| A summary's `replaced` input may be a repeat | As strict. Only a first-hand report covers what is owed. |
| An answer that awaits its patch holds no picture time back | It must still show the storm. But the time is that of the storm's picture, and not of a point on every fact. Not put back. |
| Device clocks change no weight | Weaker than was needed: a reading could have hidden a queued hazard, or cleared a queue. `TestDeviceClocksHideNoHazardAndClearNoQueue` checks both. In 400,000 facts no hazard was hidden. Two left the queue, where a reading kept a retry's narrowest copy, so that half skips facts with copies. |
| Copying from rival maps | `TestAMapCopiesWhatWasSavedUnderItsRival` loses a report with `no-rivals`, and CI requires that. |
| A row's entries never go cold | `TestARowsEntriesNeverGoCold` fails without the safeguard. |
| The busy facts' 30 seeds | Each of the two rare faults has a test of its own. |
| `TestBacklogFillsALinkOfLongRoundTrips` | Its cause was [jitter](bugs/jitter-taken-for-a-full-link.md). 60 runs of 60 passed on an overloaded machine, at 82.5 to 84.3% for a limit of 80. It keeps the product's pool, and so is 3 points easier than it was. |
| `TestProgressOnlyRisesOnASlowFlappingLink` | 60 runs of 60 passed there too. A third cause of failure was reported once, and has not been found. |
| Statuses under a memory limit | No test in the repository has this check. |
| Tests that need an outside program | They fail in CI if it is missing. |

These gaps remain:

- **A picture point that moves before its patch has come.** With `Renew` called for every patch as it is asked for, 14 simulated seeds and the store's tests of summaries all passed.
  New reports may simply have crossed first in those stories. That was not shown. `TestAPicturePointWaitsForItsPatch` has since closed this gap for a direct link, and fails with that change.
- The drill's model skips the largest facts, and compares less on those with several eras. It shares the reading of a serial with the product.
- The simulation excuses what an unwitnessed rollback hides. The known issue `unwitnessed-rollback` has a test of its own.
- Two audit failures, whose [records were lost](audit.md#a-third-check-whose-records-were-lost), and seed 28106 of an earlier rule, stay unexplained.
- Nothing cuts power under the agent's outbox, a backup or an export, fails a real disk's sync, or runs a real time daemon.

## Before release 0.2.0, second look

A model that had written none of them read each line of a check that the last fixes changed or removed, and the test of each issue that left the README.

| Check | As strict? | Done |
| --- | --- | --- |
| In the verdict's random lists, every odd revision became a confirmation | No. Ordinary listings were left with two revisions of four. | The old facts are drawn again, and those with confirmations beside them. |
| The retry's property keeps a backdated report's latest | No. It hides a fault, where two overlapping tries are both stored. Of 95,295 wider copies, 8 ended a hazard, one of them in silence, and 6 cleared a queue. | It was [since fixed, for devices with no clock](bugs/two-tries-end-an-aged-closure.md). |
| The properties of device clocks leave out wider copies where reports are backdated | As strict on the old facts, and stricter on their queue. With those copies, a reading hid a hazard in 35 of 200,000 new facts. | Left. One was read: a closure's copy with no latest held only where nothing had a reading. |
| Two hubs send until they are told to retry | No. It passed even if home saved nothing of theirs. | The first must reach 90% of its limit, as before, and all together 80% of a partner's. The second now gets about 40% of its own. |
| Shapes left the test of an overloaded thing | Its successor sent only closures, which pass every limit. | An all-clear must lose its shape too. |
| The simulation's wrong run went with the message that carried it | Rightly, but nothing else raised `picture_wrong`. | A store's test does, from the picture's error on. Nothing shows the whole path. |
| `stored-retry-queues-a-fact` | The issue got worse, and its test showed only the queue. | It also shows the ended closure. |
| Scripts of bulletins, renumbered devices and misfits; bulletins of two series; rulings that state a version | They follow steps 3.5, 4.2, 4.7, 9 and 10. No hazard or queue was given up. | |
| Who may replace a bulletin | Stricter on overlaps and vouching. It lets an older name go unflagged, as step 4.2 now does. | |
| The drill's model | It follows the page, but the rule's authors changed it. It now shares likenesses and misfits with the product, and has no rulings that are asleep. | |
| Later lists add their warnings; an older list in a cut leaves a closure settled | Yes. The counts are exact. | |
| Exports say `shareable`; a flood of names says "open"; a leaver's gateway is admitted until it has parted; a later era's skew; a long `seq`; a misfit in a queue | Each follows its fix, and what is new is asserted. | |
| The simulation reads a history again; a browser's click is aimed again; CI runs checks together | The first is stricter. A covered button still fails, and so does any one check. | |

Three issues left the README with a part that is now a stated limit:

- `bulletins-are-unchecked`: any source can still lend an issuer's weight to a warning, and any credible one to an all-clear.
- `twins-stay-queued`: its old test, a ruling by `seen`, would still leave the fact queued. It takes `weighed`, which the console cannot give for a twin.
- `one-shape-counts-for-each-boot`: it still does. The report is saved, and the thing keeps an older shape.

`ruling-on-a-summary-reopens` and `two-tries-make-two-rulings` each have a test of only one of the cases that the README lists.

## Before release 0.2.0, third look

A model that had written none of them read the checks that the next fixes changed, and ran the old form of each that was eased.

| Check | As strict? | Done |
| --- | --- | --- |
| The properties of device clocks stop every clock, where they took it away | No. Three fixes help only devices with no clock, so having one can now cost a closure. Promise 9 was narrowed to match. | They do both, and skip the second only where a report holds or counts for want of a clock. Those faults are `renumbered-closure-is-dropped`, `held-all-clear-ends-an-aged-closure` and, newly named, `reset-clock-only-queues-a-closure`. |
| The retry's property keeps the latest of a report with no reading | No. It rests on stores keeping that stamp, and their test passed with that taken out. | Such a copy must move no weight. `TestARetryWithNoReadingNeitherRevivesNorEndsAClosure` fails if stores stamp it anew. |
| Who may replace a bulletin, in the new random facts | No. It asked for no credible teller. The old form was wrong too, at 7 seeds of 20,000: by step 4.2, anyone's graver word can put a credible warning back and queue it. | One rule for all facts asks for both, and passes those 20,000. Its author was the reviewer. |
| Numbers are not respelt under a rule that is not numeric | Yes. It excuses none of the old facts. | |
| Pruning keeps each last telling | It follows step 1, and a test on a real store shows that they are kept. | |
| The scripts, and the drill's model | They follow the page. No hazard or queue was given up. | |
| Tests of damage to an outbox spoil the spare too | Yes. They would otherwise lose nothing. | |
| The seeded broker allows copies in doubt | It would also allow a second plain copy with no earliest. 32 seeds made none, and up to five copies of a report in all. | Left, as a bridge's replay may rightly make one. |

The retry's property fails at seeds 16057, 18940 and 19112, beyond those that CI runs. A backdated copy with an earlier start is listed as an input there, where the first was superseded. That was [mended in the rule](bugs/wider-copy-became-an-input.md).

`TestColdEntriesChangeNothing` fails at seed 11028, before that change and after. Judged with no entry cold, a fact that a ruling with an end settles is also queued for `unknown-age`. That is not mended.

## Before release 0.4.0

A model that had written none of them read these checks.

| Check | As strict? | Done |
| --- | --- | --- |
| The audit excuses a home-only mark where a home-only report has lifted a twin's doubt | No. It also excused a mark on a hazard, which takes no doubt. | A hazard is not excused. |
| The test of a dead partition waits for the first backfill | Its assertions are unchanged. | The story that it no longer meets has a test that is expected to fail. |
| The scenario of rival maps gives a store the word that the higher map has begun | Stricter. It also demands that this map is in force. | |
| The drill's model of cold doubts knows which reports may be retries | Yes. It follows step 3.5, which takes such a report's earliest away before the test for cold entries. | |
| The drill's check of linked ids skips other ids' records | Yes. Each id is read in turn, so every record is still taken once. | |
| The simulation accepts any `unconfirmed` answer | No. A store that never ended the label would have passed. | A store must have started while another was away. |
| The test of the past takes from the arrivals what had come by a merge's end | No. It still does. | `TestArrivalsCountWhatHadComeByEachTime` holds the arrivals to what the link carried, though only to the grain of checkpoints. |
| The test of a read's calls runs between two checkpoints | Yes. It counts every call in that time, and marking the read's own would count fewer. | |

## Before release 0.5.0

A model that had written none of them read the checks that changed from `1b992d76` to `0441a8f4`. It changed none, and ran three in a stricter form. It did not compare the drill's model of lapsing with the rule line by line.

| Check | As strict? | The stricter form |
| --- | --- | --- |
| The test of a read's calls leaves out those about home logs | No. A read that always made such a call would pass. | Allow them in at most two of its nine steps. Three runs made none in 27 steps. |
| Wrong rows of linked ids get three minutes to be mended, where a mirror got two | No, though it has four cases for one. | Two minutes, which passed three times. |
| The drill checks a network again if it crossed meanwhile | No. It does so in every drill and without end, and drops all that the earlier pass found, lost reports too. | Only with `--hubs`, three passes at most, and each pass's holdings are compared with what was saved. |
| The drill skips a status that says `settling` | No. The promise changed only for linked ids and twins, but any status may say so. | `settling` fails a drill that has neither. |
| The drill's devices keep their reports in order | The workload is as before, but no longer has the client's default, in which warnings go first. | Give half of the devices the default. |
| All mutations are in one build | The switch is sound, and a mutation that never takes effect fails. But a scenario now has 400 seeds to notice its mutation, where it had 40. A fault of the product at any of them counts as noticing. | 40 seeds for a named scenario. The seed that noticed must pass with no mutation. |
| The simulation's root signs its clients' tokens | No. The story of two rotations now gives its devices new tokens after each, so it no longer shows that a store's tokens outlast them. | Enrol that story's devices through a store, and keep their tokens. |
| A call during an upgrade may take a second, and ten times the partner's slowest | It is new, but has no ceiling, and was widened after a loaded run. On a busy machine a stop of ten seconds passes. | At most three seconds, in a run apart from other tests. |
| A steady device whose clock was set back may leave a graver value standing | The stories are new, but the excuse also covers reports from after the restart. | Excuse only those from before it, which passed. |
| A faithful device may be queued behind its own graver report | It follows [the rule](devices.md#quick-restarts). | |
| The test of an early repeat's warning, and that of two tries, are marked as limits | They rest on [proofs that fell](true-limits.md#the-new-proofs). | Mark them with the known issue. |
| The test of a silent cut awaits the first import point | Yes. Its assertions are unchanged, and the time before that is a merge by definition. | |
| The picture holds 16 more claims, and keeps both places of a sensor whose dates run back | They follow the rule, and are still exact. Shapes are left out only of what a list gives. | |
| The busy fact's reports are four minutes apart, where they were ten | Yes. More fall in the window, under the same bound. The old ones would now lapse. | |
| The tests of mirrors are gone | Guests are compared with groups that are gathered afresh, on 40 seeds for 60, but with restarts, policies and more ids. The test of work for each link has moved. The other two tested code that is gone. | |
| The drill's check of the order skips pairs by a bound | Yes. The bound is never below any pair's error. | |
| Tests of mended issues, of tokens and of a gateway beside an older partner | Stricter, or they follow the promise. | |
| Skips under `-short` | The full run has lost nothing. | |
