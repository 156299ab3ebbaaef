# A page or a capped answer passed for the whole list

**What.** A road that was closed on a list's second page stayed clear while the poll worked. Twenty closures that a server's cap of 1,000 rows pushed off were lifted.

**Found by** a model, as tester, on the real program.

**Cause.** A sign of a page was heeded only in the body, and only if something would go. It then refused the whole poll, with its warnings.

**Fix.** The fetcher reads `Link`, counts in headers, and limits in the address. A poll with such a sign, or with a round number of rows, saves its rows, takes nothing to have gone, and is the feed's trouble.

**Test.** `TestNoPollLiftsWhatTheTrueListHas`, `TestNoWarningOfAPollIsDroppedInSilence` and `TestWhatShowsThatAListLacksRows`.

**Cost.** A feed that is always paged is always in trouble, until its address asks for more. A whole list of exactly 100, 200, 250 or 500 rows lifts nothing by absence, and one of whole thousands is in trouble too.

**A fault of that fix.** A model, as tester, found that `"status": "No errors"` and `"hasErrors": "N"` passed for failures, so that nothing reopened. They no longer do, at no cost, as `TestAnErrorBesideAListShowsThatItIsNotWhole` shows.
