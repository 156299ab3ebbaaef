# A recall reopened a ruling, in the past too

**Found by** a model acting as a tester, on the real program.

**How it showed.** An officer ruled a road open over an early closure, which was then recalled. The road became closed, no list of changes had that, and the past gave it as closed for a time when it had been clear.

**Cause.** A twin has another id than the one that the ruling weighs, and takes its record's place in every answer.

**Fix.** A report that a ruling on its thing weighs is not recalled. The ruling speaks of it anyway. Carrying the ruling over was not tried: its claim would have to be matched by an id that the picture does not have.

**Test.** `TestAReportThatARulingWeighsIsNotRecalled`.

**Cost.** Such a report crosses, with `secret_exposed`, as before there was any recall. A ruling under a linked id, or one that is saved during the recall, is not seen, and is still reopened.
