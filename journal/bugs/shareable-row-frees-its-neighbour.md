# Rows of one batch took each other abroad

**What.** A model acting as tester found it. One row's `shareable` freed another. A retelling crossed beside its home-only telling, and a repeat beside a report that the store itself had kept.

**Cause.** Vouching was by lineage, a batch's marked rows were left out of the look, and the checks of a thing and of citations did not see each other's results.

**Fix.** Vouching is by row. All rows of a thing are judged in order, and the checks repeat until no more is kept. After five rounds the rest are told to retry.

**Test.** `api` `TestWhatSpeaksOfAHomeOnlyReportStaysHome`, `TestAPartnerCannotTellThatThereAreHomeOnlyReports`.

**Cost.** Up to two more rounds of calls for an ordinary batch in which a citation is kept.
