# A lent summary left doubts while its records were on their way

**What.** A network saved doubts of an honest partner's warnings, though that partner had lost nothing and the reports were still crossing. The doubts counted as the network's own observations, crossed to the others, and could keep their facts in the queue.

**Found by** seed 740398 of the simulation, at `c9ff1a37`: a status counted 200 observations of a network that had made 199. A model traced it.

**How it was traced.** The record showed a summary that ended without its records, just after a relay's link came back. A build with added prints did not fail, since stalls are drawn by the addresses of code. The unchanged program failed in some runs, and a debugger showed a chain with no point.

**Cause.** A summary that a relay lends has no point if its cut lacks some of the importer's newest inventory. Such a summary was given up as soon as the import point moved at all. But the point can move to a time long before the cut, as when an older goal is met or a peer's point is adopted.

**Fix.** Its cut is older than that inventory, so it is older than any point that is heard of later. Once the summary has stood for 30 s, which gives every replica time to hear of one, the replica takes the newest that it has heard of. The summary is given up when the import point passes that by five seconds, like any other. That point vouches for nothing in an answer.

**Test.** `TestALentSummaryOutlastsPointsThatAreOlderThanItsCut` fails without the fix. It also shows that the doubts are still left when the records are truly lost.

**Cost.** If the origin has lost the records, a lent summary stands for about 35 s longer. Its hazards are shown meanwhile, and it gives no picture point.

**Left.** A lent summary that is replaced by one which lacks some of its cut or its tiers still leaves doubts at once. Waiting there would hide its hazards.
