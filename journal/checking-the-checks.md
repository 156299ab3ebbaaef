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
  New reports may simply have crossed first in those stories. That was not shown.
- The drill's model skips the largest facts, and compares less on those with several eras. It shares the reading of a serial with the product.
- The simulation excuses what an unwitnessed rollback hides. The known issue `unwitnessed-rollback` has a test of its own.
- Two audit failures, whose [records were lost](audit.md#a-third-check-whose-records-were-lost), and seed 28106 of an earlier rule, stay unexplained.
- Nothing cuts power under the agent's outbox, a backup or an export, fails a real disk's sync, or runs a real time daemon.
