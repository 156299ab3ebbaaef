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
| The drill's and the simulation's repeats and rulings say `shareable` | The records are the same, and all must still cross. But those runs skip the look-ups for an original that is not at hand. | The audit's repeats do not say it. |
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
