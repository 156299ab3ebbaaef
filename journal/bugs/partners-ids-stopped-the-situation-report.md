# A partner's ids stopped the situation report

**What.** After reports on over 50,000 ids such as `100417/1`, the situation report was refused for good, as was any sum with no kind.

**Found by** a model acting as a tester.

**Cause.** Any prefix is a kind, and totals refused to make over 50,000 groups.

**Fix.** Such totals are counted again, with a group for each of the commonest kinds and for those that have something to sum. The rest are in one group, so every thing and hazard is still counted.

**Test.** `TestTotalsAndTheSituationReportComeAmongAnyNumberOfKinds`.

**Cost.** Those totals take three scans.
