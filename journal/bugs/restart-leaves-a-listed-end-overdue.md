# A restart left a listed end overdue

**What.** A list had a shelter open for five more days, and the only store restarted. Neither a new edition nor a crew's report renewed it. Nor did a sender with no time token renew a fact after such an end.

**Found by** a model acting as a tester, on the real programs. [A fix](earlier-open-hides-the-start-of-a-listed-closure.md) that was never released caused it.

**Cause.** The end stayed in the era before the gap, so no present time could be proved to precede it.

**Fix.** Once a report of a later era vouches for the fact, the end is placed by that era's labels. A plain sender counts from its arrival, as it does for age. Beside a partner's report, the end is carried into that report's era.

**Test.** `TestAListsStatedEndOutlastsAGapAndYieldsToAPlainSender` in `internal/model/verdict/due_test.go`.

**Cost.** Beside a partner's report, the fact falls due early by the drift that the two eras may have.
