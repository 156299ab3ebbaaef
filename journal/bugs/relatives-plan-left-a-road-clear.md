# A planned closure left related ids clear

**What.** An hour into a segment's planned closure, its road was clear. So were a road's segments, and a twin. A plan from a loader that was not credible did not even count under its own id.

**Found by** a model, as a tester of real processes at `ef412895`.

**Cause.** Only a relative's value and its place in the queue passed, and not the ends that it stated. Step 11 heard only credible lists beside a credible report.

**Fix.** The ends that a part, a whole, a twin or a linked id leaves standing bound the id's due time, unless a report on the id is provably later than the end. A plan counts from any source.

**Test.** `TestAPlanUnderARelatedIDMakesEarlierAllClearsFallDue` and `TestAPlanCountsFromASourceThatIsNotCredible`.

**Cost.** A relative that has a stated end or a ruling is judged once more. Any mapped loader can make an all-clear overdue.
