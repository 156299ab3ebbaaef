# A ruling just after time had leapt was overdue at once

**Found by** a model, when an older case came to rule on the doubt that a summary had left.

**How it showed.** A month passed in one step, and an officer ruled a bridge open. It was overdue, and not clear.

**Cause.** The ruling's earliest was the last time that its store had had confirmed, from before the leap.

**Fix.** The store reads the time first.

**Test.** `TestARulingJustAfterTimeHasLeaptIsNotOverdue`.

**Cost.** One more round of the clocks for each ruling.
