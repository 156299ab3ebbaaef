# A blank cell ended a newer list's limit

**Found by** a model acting as tester, on real processes.

**How it showed.** A list said restricted and 3 t. Blank cells ended both, and a passer-by's older `open` and 40 t showed, in no queue. The blanks were in a list that might be the older, in another copy of the edition, or in a row with a date alone.

**Cause.** Null counted as more cautious than every value that is no warning.

**Fix.** An import that may be the older leaves out a blank that would end a number or restriction, as it does a less cautious value. In step 4.6, null ends neither in its own edition, and queues the fact.

**Tests.** `TestNoMishapDropsAClosure` and `TestABlankInAnotherCopyOfAnEditionEndsNoLimit`.

**Cost.** Such an import can fail, and needs a later time. It keeps any number, free beds too.

**Left open then.** `unordered-list-drops-a-limit`: such a list still ends the limit of a row that it lacks. Holding those withdrawals back was tried, and left closed shelters their free beds.

`blank-row-hides-a-timed-limit`: of one list's rows, a blank that may be the later is still chosen. Choosing the value was rejected, since a restriction or 40 t could then end a crew's closure or 3 t, in no queue.

**Since.** Both are mended: such a blank or missing row is a null doubt, which contests the limit. See [a list reports once, and doubts the rest](../lists-and-doubts.md).
