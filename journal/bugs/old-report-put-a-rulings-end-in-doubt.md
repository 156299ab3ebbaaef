# An old report put a ruling's end in doubt, unless it was cold

**What.** `TestColdEntriesChangeNothing` failed at seed 11028. A fact with a timed ruling was queued for `unknown-age` by a report far older than those that the ruling named.

**Found by** a model acting as a tester, beyond CI's seeds.

**Cause.** A ruling might be over if it left unnamed any live report of an unrelated era, even one that provably came before a report that it named.

**Fix.** A report does not count for that if another of its era is provably later. The later one is then named, or gives the doubt itself.

**Test.** `verdict` `TestAReportOlderThanOneThatARulingNamesDoesNotPutItsEndInDoubt`, and that seed.

**Cost.** None.
