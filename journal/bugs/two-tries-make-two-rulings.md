# Two tries of one request make two rulings (open)

**What.** Two overlapping tries of one request each save a ruling, under one number, if the fact's inputs change between them and the request has neither `seen` nor `weighed`. They say the same. A withdrawal must name both.

**Found by** a model acting as a tester, in a record of clients' calls. `46fe55e` has it too.

**Cause.** Such a ruling names the inputs that its store finds, and they are part of its id.

**Not fixed.** By a model's reasoning, and not by a trial: no fix is possible while any store may save a ruling. The tries must differ, since one that named nothing would be reopened by the reports that it overrules, and one that named the unseen would break the rule's fourth promise. Neither can see the other, and a saved record cannot be taken back. A lock at one store misses the usual case, where the second try goes to another store because the first is stalled. It takes agreement on each ruling's number, which the logs do not have, or refusing requests that the released API allows.

**Test.** `TestTwoTriesOfOneRequestMakeOneRuling`, expected to fail.
