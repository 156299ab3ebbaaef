# A held report waited out the next cut

**What.** A load limit fell from 40 t to 3 t, and the link dropped between the report and its patch. After 36 hours the partner still showed settled 40, in no queue.

**Found by** a model acting as a tester, on running networks.

**Cause.** A more cautious number that was no hazard did not count as graver, and nothing ended the wait for a patch.

**Fix.** Any more cautious number or listed value is treated as a hazard is: it counts at once, or queues the fact if it might be freed. A report that has waited 100 s queues its fact whatever it says, unless it agrees with the value shown.

**Test.** `TestALowerLimitBesideARowCountsOrIsQueued`, `TestAReportWhosePatchIsOverdueQueuesItsFact`, and the property in `TestEarlyPictureFollowsLaterReportsAndRulings`.

**Cost.** More facts are queued between patches, above all those of sensors whose numbers move. Not measured. It is part of version 3 of the rule.
