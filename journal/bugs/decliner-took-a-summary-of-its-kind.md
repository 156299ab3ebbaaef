# A member took its hub's summary of a kind that it had declined

**What.** A county behind a hub had declined meters. After a merge with a summary, it had doubts about meters that nobody had reported.

**Found by** a model that tested the released program.

**Cause.** It took the scope of the hub's summary, which had the meters' lanes. Their records never came, so the summary left doubts.

**Fix.** A relay's scope does not suit if it has a declined lane that is lacking.

**Test.** `TestADeclinerTakesNoSummaryOfItsKindFromAHub`.

**Cost.** Such a member's summary crosses the origin's link again, and cannot be had while the origin is cut off.
