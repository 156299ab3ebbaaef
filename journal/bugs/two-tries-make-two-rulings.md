# Two tries of one request make two rulings (open)

**What.** If a report that a request weighs is replaced between two overlapping tries, each saves a ruling, under one number. They say the same. A withdrawal must name both.

**Found by** a model acting as a tester, in a record of clients' calls. `46fe55e` has it too.

**Cause.** A ruling names only those of `weighed` that are still inputs when it reads the fact.

**Not fixed.** Naming all that the request lists would give one id. But a store cannot tell from the inputs whether a replaced one was home-only, and its id would cross. That needs a look in the history, which was not tried.

**Test.** `TestTwoTriesOfOneRequestMakeOneRuling`, expected to fail.
